#!/usr/bin/env bash
# names-2. A rename from NAME.new to an absent NAME leaves the file's earlier versions behind.
# --control uses a source name without a temporary marker.
# shellcheck source=../common.sh
source "$(dirname "$0")/../common.sh"
start_cluster --set retention=1h
start_mount a
source_name=scene.new
if $is_control; then source_name=scene.draft; fi
for content in first second third; do echo $content > a/$source_name; done
mv a/$source_name a/scene || report_setup_error "mv failed"
echo "names with versions:" a/.cowstore-versions/*
cowstore history /scene
cowstore history /$source_name
versions=$(cat a/.cowstore-versions/scene/* | xargs)
[[ $versions == *first* && $versions == *second* ]] || report_bug "the versions of scene are: $versions"
report_pass "the history followed the rename"
