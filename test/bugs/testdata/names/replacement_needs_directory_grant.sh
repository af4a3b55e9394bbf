#!/usr/bin/env bash
# names-6. A new file that is renamed, while open, over a file with its own write grant cannot be committed.
# --control commits the file before the rename.
# shellcheck source=../common.sh
source "$(dirname "$0")/../common.sh"
start_cluster
{ echo old | cowstore put - /show/status && echo note | cowstore put - /mira/note && cowstore user add mira --output mira.toml &&
  cowstore grant mira write /mira && cowstore grant mira write /show/status; } >/dev/null || report_setup_error "cannot add the user"
COWSTORE_CONFIG=$PWD/mira.toml start_mount a
python3 - "$is_control" <<'PYTHON'
import os, sys
with open("a/mira/next", "wb", buffering=0) as output:
    output.write(b"new")
    if sys.argv[1] == "true":
        os.fsync(output.fileno())
    os.rename("a/mira/next", "a/show/status")
PYTHON
[ "$(cat a/show/status)" = new ] || report_bug "the rename succeeded, but status has '$(cat a/show/status)': $(tail -n 1 a.log)"
report_pass "the file was replaced"
