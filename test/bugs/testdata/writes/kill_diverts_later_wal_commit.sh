#!/bin/bash
# shellcheck disable=SC2154 # common.sh assigns script_directory and is_control.
# Trigger: a SQLite WAL writer is killed beside a reader; the next commits with synchronous=NORMAL and exits with 0.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/writes.bash"

run_mount_case <<'PYTHON'
subprocess.check_output(["sqlite3", "a/db", "pragma journal_mode=wal; create table items(value)"])
reader = sqlite3.connect("a/db")
reader.execute("select * from items").fetchall()
subprocess.run(["python3", "-c", f"""
import os, sqlite3
connection = sqlite3.connect("a/db", isolation_level=None)
connection.executescript("insert into items values(1); pragma cache_size=5; begin; insert into items values(randomblob(200000))")
if not {is_control}:
    os.kill(os.getpid(), 9)"""])
subprocess.check_output(["sqlite3", "a/db", "pragma synchronous=normal; insert into items values(2)"])
reader.close()
time.sleep(0.5)
if (rows := sqlite3.connect("a/db").execute("select * from items").fetchall()) != [(1,), (2,)]:
    print(f"the row that was committed after the kill is lost: rows={rows}")
PYTHON
