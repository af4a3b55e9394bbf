#!/usr/bin/env bash
# names-4. After another machine's move of a job's working directory, fchmod of a file in an unrelated directory fails.
# --control leaves out the move.
# shellcheck source=../common.sh
source "$(dirname "$0")/../common.sh"
start_cluster
start_mount a
mkdir -p a/jobs/job a/archive/2027 a/output
python3 - "$PWD/a" "$is_control" <<'PYTHON' || report_bug "a call on a file outside the moved directory and its parents failed"
import os, subprocess, sys
root = sys.argv[1]
os.chdir(root + "/jobs/job")
with open(root + "/output/frame", "w") as output:
    if sys.argv[2] == "false":
        # Another process on the job's machine uses the new name first.
        subprocess.run(f"cowstore mv /jobs/job /archive/2027/job; ls {root}/archive/2027/job; sleep 0.3", shell=True, cwd="/")
    print("getcwd:", os.getcwd())
    os.stat(output.name)
    os.fchmod(output.fileno(), 0o600)
PYTHON
report_pass "fchmod succeeded"
