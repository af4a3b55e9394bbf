#!/bin/bash
# Trigger: dash runs a killed writer with 2>&1, and writes "Killed" to the file.
# Expected (M5): the file is unchanged. Observed: the partial output is published.
source "$(dirname "$(realpath "$0")")/../common.sh"
start_cluster
start_mount a
echo old > a/file
redirection="2>&1"
! $is_control || redirection=
dash -c "sh -c 'echo half; kill -KILL \$\$' > a/file $redirection; true"
[ "$(cowstore get /file -)" = old ] || report_bug "the file holds: $(cowstore get /file - | xargs)"
report_pass "the file is unchanged"
