#!/bin/bash
# shellcheck disable=SC2154 # common.sh assigns script_directory and is_control.
# Trigger: a mount renames a file to NAME~. Expected (C20): it keeps its versions. The control renames it to NAME.old.
source "$(dirname "$(realpath "$0")")/../common.sh"

start_cluster --catalogs 1 --set retention=1h
start_mount a
target='scene~'
if $is_control; then target=scene.old; fi
list_versions() { cowstore history "/$1" --json | jq -c 'map(.version)'; }
for content in 1 2 3; do echo $content >a/scene || report_setup_error "the save failed"; done
expected=$(list_versions scene)
mv a/scene "a/$target" || report_setup_error "mv failed"
[ "$(list_versions "$target")" = "$expected" ] || report_bug "$target has the versions $(list_versions "$target"), expected $expected"
report_pass "$target has the versions $expected"
