#!/bin/bash
# shellcheck disable=SC2154 # common.sh assigns is_control.
# Trigger: while the block servers are paused for 5 s, a reader gets SIGTERM as it closes a database in WAL mode. Another process commits after the outage.
source "$(dirname "$(realpath "$0")")/../common.sh"

start_cluster --set lease_ttl=5m --set retention=10m
start_mount a
server_pids=$(for index in 1 2 3 4; do get_pid "block-server-$index"; done | xargs)
add_cleanup "kill -CONT $server_pids"
output=$(IS_CONTROL=$is_control SERVER_PIDS=$server_pids python3 - <<'PYTHON'
import contextlib, os, signal, sqlite3, subprocess, threading, time
def signal_servers(number):
    for pid in os.environ["SERVER_PIDS"].split():
        os.kill(int(pid), number)

database = sqlite3.connect("a/jobs.db", isolation_level=None, check_same_thread=False)
database.executescript("""PRAGMA journal_mode=WAL; PRAGMA synchronous=NORMAL;
    CREATE TABLE jobs(name); INSERT INTO jobs VALUES (1), (2), (3)""")
cursor = database.execute("SELECT * FROM jobs")
reader = subprocess.Popen(["python3", "-uc", """import sqlite3, sys
database = sqlite3.connect("a/jobs.db")
print(database.executescript("SELECT * FROM jobs"))
sys.stdin.read()
database.close()"""], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
assert reader.stdout.readline()
signal_servers(signal.SIGSTOP)
# The reader's close waits for this commit of jobs.db-shm.
insertion = threading.Thread(target=database.execute, args=["INSERT INTO jobs VALUES (4)"])
insertion.start()
time.sleep(1)
reader.stdin.close()
time.sleep(1)
if os.environ["IS_CONTROL"] == "false":
    reader.terminate()
time.sleep(3)
signal_servers(signal.SIGCONT)
insertion.join()
reader.wait()
time.sleep(2)
committed = set()
with contextlib.suppress(sqlite3.Error):
    database.executescript("INSERT INTO jobs VALUES (5)")
    committed.add(5)
subprocess.run(["sqlite3", "a/jobs.db", "INSERT INTO jobs VALUES (6)"])
cursor.close()
database.close()
stored = {name for (name,) in sqlite3.connect("a/jobs.db").execute("SELECT * FROM jobs")}
if committed - stored:
    print(f"row 5 was committed after the outage, but the table has {stored}; the directory has {os.listdir('a')}")
PYTHON
) || report_setup_error "the Python program failed"
[ -z "$output" ] || report_bug "$output"
report_pass "the database kept its rows"
