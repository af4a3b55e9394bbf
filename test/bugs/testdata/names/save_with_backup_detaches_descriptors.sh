#!/usr/bin/env bash
# names-1. A descriptor of the temporary file does not follow the last rename of a save that keeps a backup.
# --control gives the backup a name that the mount does not recognize.
# shellcheck source=../common.sh
source "$(dirname "$0")/../common.sh"
start_cluster
start_mount a
backup_name=table.bak
if $is_control; then backup_name=previous; fi
echo old > a/table
python3 - "$backup_name" <<'PYTHON'
import fcntl, os, sys
os.chdir("a")
descriptor = os.open("table.tmp", os.O_RDWR | os.O_CREAT)
os.write(descriptor, b"first")
os.fsync(descriptor)
os.rename("table", sys.argv[1])
os.rename("table.tmp", "table")
fcntl.flock(descriptor, fcntl.LOCK_EX)
os.system("flock -n table touch ../has_two_holders")
os.write(descriptor, b" second")
os.fsync(descriptor)
PYTHON
[ ! -e has_two_holders ] || report_bug "two processes held the exclusive lock; table has '$(cat a/table)'; names:" a/*
[ "$(cat a/table)" = "first second" ] || report_bug "table has '$(cat a/table)'; names:" a/*
report_pass "the descriptor followed the rename"
