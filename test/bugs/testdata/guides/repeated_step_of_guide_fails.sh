#!/bin/bash
# Trigger: step 4 of docs/deployment.md is repeated for another block server, as the guide says. The control runs it once.
# Expected (D1): its commands succeed. Observed: its `cowstore put` exits 4.
source "$(dirname "$(realpath "$0")")/../common.sh"
start_cluster --catalogs 1
put_command=$(grep '^cowstore put' "$repository/docs/deployment.md") || report_setup_error "the guide has no put"
echo 'block-server b4 10.0.1.4 rack4' > nodes.txt
eval "$put_command" || report_setup_error "the first put failed"
echo 'block-server b5 10.0.1.5 rack5' > nodes.txt
$is_control || eval "$put_command" || report_bug "the repeated step exits $?"
report_pass "the step succeeded"
