#!/bin/bash
# Trigger: a file is reopened through /proc/self/fd after another machine's commit. The control opens it by name.
# Expected (M1): the new version. Observed: that of the first descriptor.
source "$(dirname "$(realpath "$0")")/../common.sh"
start_cluster --set lease_ttl=60s
start_mount a
echo old > a/file && exec 3< a/file && echo new | cowstore put --force - /file >/dev/null || report_setup_error "cannot prepare"
if $is_control; then content=$(cat a/file); else content=$(cat /proc/self/fd/3); fi
exec 3<&-
[ "$content" = new ] || report_bug "the open read $content"
report_pass "the open read the new version"
