#!/bin/bash
# Trigger: a quota refuses an append to a temporary file, which is then renamed. The control writes without O_APPEND.
# Expected (M8, M10): the rename fails, and a local copy has the data. Observed: an empty file replaces the target.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/../connectors/connectors.bash"
start_stable_cluster --catalogs 1
start_mount a
{ echo old > a/scene && cowstore quota set / 1000 && temporary=$(mktemp -p a); } >/dev/null || report_setup_error "cannot create the files"
if $is_control; then seq 500 > "$temporary"; else seq 500 >> "$temporary"; fi
mv "$temporary" a/scene
cowstore get /scene scene >/dev/null || report_setup_error "get failed"
[ "$(cat scene)" = old ] || report_bug "/scene was replaced by $(wc -c < scene) bytes; local copies: $(find recovery -type f | wc -l)"
report_pass "the file is unchanged"
