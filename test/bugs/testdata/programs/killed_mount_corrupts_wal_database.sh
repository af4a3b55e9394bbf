#!/bin/bash
# shellcheck disable=SC2154 # common.sh assigns is_control and mount_pid.
# Trigger: a mount is killed after a partial checkpoint of a database in WAL mode, and the database is opened before its lease has ended.
source "$(dirname "$(realpath "$0")")/../common.sh"

start_cluster --set lease_ttl=5m --set retention=10m
start_mount a
python3 - "$mount_pid" <<'PYTHON' || report_setup_error "the Python program failed"
import os, signal, sqlite3, sys
sqlite3.connect("a/jobs.db").executescript("""PRAGMA journal_mode=WAL;
    CREATE TABLE jobs(name); CREATE TABLE notes(name)""").connection.close()
writer, reader = sqlite3.connect("a/jobs.db"), sqlite3.connect("a/jobs.db")
writer.executescript("PRAGMA synchronous=FULL; INSERT INTO jobs VALUES (1), (2), (3)")
# The reader's snapshot makes the checkpoint partial, so SQLite does not sync the database.
reader.executescript("BEGIN; SELECT * FROM jobs")
writer.executescript("INSERT INTO notes VALUES (1); PRAGMA wal_checkpoint")
reader.commit()
os.kill(int(sys.argv[1]), signal.SIGKILL)
os._exit(0)
PYTHON
wait "$mount_pid" 2>/dev/null
fusermount3 -uz a
lease=$(cowstore lease ls --json | jq '[.[].id] | min')
! $is_control || cowstore lease end "$lease" >/dev/null
start_mount a
sqlite3 a/jobs.db 'PRAGMA wal_checkpoint(TRUNCATE)' >/dev/null
$is_control || cowstore lease end "$lease" >/dev/null
row_count=$(sqlite3 a/jobs.db 'SELECT count(*) FROM jobs')
[ -n "$row_count" ] || report_setup_error "the query failed"
[ "$row_count" = 3 ] || report_bug "the table has $row_count of 3 rows that were committed with synchronous=FULL"
report_pass "the database kept its rows"
