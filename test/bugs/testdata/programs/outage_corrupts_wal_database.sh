#!/bin/bash
# shellcheck disable=SC2154 # common.sh assigns is_control.
# Trigger: a connection to a database in WAL mode closes after a partial checkpoint, while the block servers are paused for longer than --timeout.
source "$(dirname "$(realpath "$0")")/../common.sh"

start_cluster --set lease_ttl=5m --set retention=10m
start_mount a --timeout 4s
server_pids=$(for index in 1 2 3 4; do get_pid "block-server-$index"; done | xargs)
add_cleanup "kill -CONT $server_pids"
output=$(IS_CONTROL=$is_control SERVER_PIDS=$server_pids python3 - <<'PYTHON'
import os, signal, sqlite3, subprocess, time
def signal_servers(number):
    for pid in os.environ["SERVER_PIDS"].split() if os.environ["IS_CONTROL"] == "false" else []:
        os.kill(int(pid), number)
def run_worker(statements):
    worker.stdin.write(statements + "\n")
    worker.stdin.flush()
    assert worker.stdout.readline()

sqlite3.connect("a/jobs.db").executescript("""PRAGMA journal_mode=WAL;
    CREATE TABLE jobs(name); CREATE TABLE notes(name)""").connection.close()
worker = subprocess.Popen(["python3", "-uc", """import sqlite3, sys
database = sqlite3.connect("a/jobs.db")
for statements in sys.stdin:
    print(database.executescript(statements))
database.close()"""], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
run_worker("PRAGMA synchronous=FULL; INSERT INTO jobs VALUES (1), (2), (3)")
# This reader's snapshot makes the checkpoint partial, so SQLite does not sync the database.
reader = sqlite3.connect("a/jobs.db", isolation_level=None)
reader.executescript("BEGIN; SELECT * FROM jobs")
run_worker("INSERT INTO notes VALUES (1); PRAGMA wal_checkpoint")
reader.execute("COMMIT")
signal_servers(signal.SIGSTOP)
worker.stdin.close()
time.sleep(6)
signal_servers(signal.SIGCONT)
worker.wait()
time.sleep(2)
subprocess.run(["python3", "-c", """import sqlite3
sqlite3.connect("a/jobs.db").executescript("INSERT INTO notes VALUES (2); PRAGMA wal_checkpoint(TRUNCATE)")"""])
reader.close()
rows = sqlite3.connect("a/jobs.db").execute("SELECT * FROM jobs").fetchall()
if len(rows) != 3:
    print(f"the table has {len(rows)} of 3 rows that were committed before the outage; the directory has {os.listdir('a')}")
PYTHON
) || report_setup_error "the Python program failed"
[ -z "$output" ] || report_bug "$output"
report_pass "the database kept its rows"
