#!/bin/bash
# Trigger: mv, clone, `patch --to` or `put -r` writes a file to an absent PATH that ends with a slash.
# Expected (CL1): a usage error, as from put and get. Observed: a file gets the directory's name, with exit code 0.
source "$(dirname "$(realpath "$0")")/../common.sh"
start_cluster --catalogs 1
echo frame >frame && cowstore put frame /frame >/dev/null || report_setup_error "put failed"
name=
if $is_control; then name=frame; fi
cowstore mkdir /archive >/dev/null || report_setup_error "mkdir failed"
cowstore put -r frame "/archive/put/$name"
cowstore patch /frame --to "/archive/patch/$name"
cowstore clone /frame "/archive/clone/$name"
cowstore mv /frame "/archive/mv/$name"
listing=$(cowstore ls /archive --json) || report_setup_error "ls failed"
files=$(jq -r 'map(select(.type == "file").path) | join(" ")' <<<"$listing")
[ -z "$files" ] || report_bug "these destinations ended with a slash, and are files: $files"
report_pass "no file has the name of a directory"
