#!/bin/bash
# shellcheck disable=SC2154 # common.sh assigns is_control and mount_pid.
# Trigger: a mount is killed during the unlock that follows SQLite's fsync of NAME-wal, and the database is opened before
# that mount's lease has ended. Four readers held different snapshots; the control has none.
# Expected (L3, M27): a commit with synchronous=FULL remains. Observed: it is lost.
source "$(dirname "$(realpath "$0")")/../common.sh"

reader_count=4
! $is_control || reader_count=0
start_cluster --catalogs 1
mapfile -t server_pids < <(for index in 1 2 3 4; do get_pid "block-server-$index"; done)
add_cleanup "kill -CONT ${server_pids[*]}"
start_mount a
python3 "$script_directory/write_rows.py" a/rows.db "$reader_count" > acknowledged 2>/dev/null &
writer_pid=$!
add_cleanup "kill -KILL $writer_pid; umount -f '$work_directory/a'"
wait_until 60 grep -qsx 6 acknowledged || report_setup_error "the writer did not commit"
python3 - "$writer_pid" <<'PYTHON' || report_pass "the writer was not observed in its fsync"
import os, platform, signal, sys, time
from pathlib import Path
pid, deadline = int(sys.argv[1]), time.time() + 20
sync_numbers = ("74", "75") if platform.machine() == "x86_64" else ("82", "83")
while time.time() < deadline:
    os.kill(pid, signal.SIGSTOP)
    while Path(f"/proc/{pid}/stat").read_text().split()[2] != "T" and time.time() < deadline:
        time.sleep(0.001)
    if Path(f"/proc/{pid}/syscall").read_text().split()[0] in sync_numbers:
        sys.exit(0)
    os.kill(pid, signal.SIGCONT)
    time.sleep(0.001)
sys.exit(1)
PYTHON
# The paused block servers only prolong the unlock, which commits NAME-shm.
kill -STOP "${server_pids[@]}"
kill -CONT "$writer_pid"
sleep 1
kill -KILL "$mount_pid"
kill -CONT "${server_pids[@]}"
umount -f a 2>/dev/null
wait "$mount_pid" 2>/dev/null
wait "$writer_pid" 2>/dev/null
fusermount3 -uz a 2>/dev/null
start_mount a
stored=$(python3 - <<'PYTHON'
import sqlite3
database = sqlite3.connect("a/rows.db", timeout=60, isolation_level=None)
database.execute("insert into rows values(0)")
print(database.execute("select max(number) from rows").fetchone()[0])
PYTHON
) || report_setup_error "cannot query the database"
last_row=$(tail -1 acknowledged)
[ "$stored" -ge "$last_row" ] || report_bug "row $last_row was committed, but the last stored row is $stored"
report_pass "all $last_row committed rows remain"
