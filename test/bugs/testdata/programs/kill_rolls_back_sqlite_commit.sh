#!/bin/bash
# shellcheck disable=SC2154 # common.sh assigns script_directory and is_control.
# Trigger: a process commits with journal_mode=MEMORY and synchronous=OFF in locking_mode=EXCLUSIVE, and is then killed.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/../writes/writes.bash"

run_mount_case <<'PYTHON'
subprocess.run(["python3", "-c", f"""import os, sqlite3
database = sqlite3.connect("a/jobs.db")
database.executescript('''PRAGMA journal_mode=MEMORY; PRAGMA locking_mode=EXCLUSIVE;
    CREATE TABLE jobs(name); INSERT INTO jobs VALUES (1), (2), (3); PRAGMA synchronous={"FULL" if is_control else "OFF"}''')
database.execute("INSERT INTO jobs VALUES (4)")
database.commit()
os.kill(os.getpid(), 9)"""])
(row_count,) = sqlite3.connect("b/jobs.db", timeout=20).execute("SELECT count(*) FROM jobs").fetchone()
if row_count != 4:
    print(f"the table has {row_count} of 4 committed rows, and the directory has {os.listdir('b')}")
PYTHON
