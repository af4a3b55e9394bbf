#!/bin/bash
# Trigger: an unset variable makes LOCAL of `put -r --force` empty.
# Expected (CL1): a usage error, as from get. Observed: the working directory overwrites the stored files, with exit code 0.
source "$(dirname "$(realpath "$0")")/../common.sh"
start_cluster --catalogs 1
mkdir -p job/output && cd job && echo unrelated >notes || report_setup_error "cannot create the local tree"
echo published | cowstore put - /shot/notes >/dev/null || report_setup_error "put failed"
output_directory=
if $is_control; then output_directory=output; fi
cowstore put -r --force "$output_directory" /shot
exit_code=$?
content=$(cowstore get /shot/notes -) || report_setup_error "get failed"
[ "$content" = published ] || report_bug "put -r exited $exit_code, and replaced /shot/notes by the working directory's file"
report_pass "the stored file is unchanged"
