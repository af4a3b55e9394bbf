#!/bin/bash
# Trigger: a quota is lowered while SQLite has its log open, with synchronous=NORMAL. The control keeps the quota.
# Expected (mount.md, M10): SQLite loses only a refused write. Observed: a transaction succeeds, and is lost.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/../connectors/connectors.bash"
start_stable_cluster --catalogs 1
start_mount a
cowstore quota set / 30MB >/dev/null || report_setup_error "quota set failed"
run_python_case <<'PYTHON'
import contextlib, sqlite3, subprocess
def set_quota(size):
    subprocess.run(["cowstore", "quota", "set", "/", size], check=True, capture_output=True)
connection = sqlite3.connect("a/db", isolation_level=None)
connection.executescript("pragma journal_mode=wal; create table shots(take); insert into shots values(1); pragma synchronous=normal")
expected_count = 1
set_quota("30MB" if is_control else "1")
with contextlib.suppress(sqlite3.OperationalError):
    connection.execute("insert into shots values(2)")
    expected_count += 1
set_quota("none")
connection.close()
row_count, = sqlite3.connect("a/db", timeout=20).execute("select count(*) from shots").fetchone()
if row_count != expected_count:
    print(f"{expected_count} inserts succeeded, and the row count is {row_count}")
PYTHON
