#!/bin/bash
# shellcheck disable=SC2154 # common.sh assigns script_directory and is_control.
# Trigger: a SQLite process in WAL mode is killed, idle, after a checkpoint that a reader has limited.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/writes.bash"

run_mount_case <<'PYTHON'
connection = sqlite3.connect("a/db", isolation_level=None)
connection.executescript("pragma journal_mode=wal; create table items(value); pragma wal_checkpoint(truncate)")
connection.executescript("create table other(value); pragma wal_checkpoint(truncate); insert into items values(1)")
connection.execute("begin")
connection.execute("select * from items").fetchall()
subprocess.run(["python3", "-c", f"""
import os, sqlite3
connection = sqlite3.connect("a/db", isolation_level=None)
connection.executescript("insert into other values(2); pragma wal_checkpoint")
if not {is_control}:
    os.kill(os.getpid(), 9)"""])
connection.execute("commit")
connection.close()
time.sleep(0.5)
if (rows := sqlite3.connect("a/db").execute("select * from items").fetchall()) != [(1,)]:
    print(f"the row that the surviving process committed with synchronous=FULL is lost: rows={rows}")
PYTHON
