#!/bin/bash
# Trigger: a checkpoint uses 1.2 MB of a quota, and SQLite's log then grows beyond it. The control has a larger quota.
# Expected (mount.md, M10): SQLite loses only a refused write. Observed: a transaction succeeds, and is lost.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/../connectors/connectors.bash"
start_stable_cluster --catalogs 1
start_mount a
quota=3MB
if $is_control; then quota=30MB; fi
cowstore quota set / $quota >/dev/null || report_setup_error "quota set failed"
run_python_case <<'PYTHON'
import contextlib, sqlite3, subprocess
connection = sqlite3.connect("a/db", isolation_level=None)
connection.executescript("""pragma journal_mode=wal; pragma synchronous=normal; create table shots(data);
    insert into shots values(randomblob(1200000)); pragma wal_checkpoint""")
expected_count = 1
with contextlib.suppress(sqlite3.OperationalError):
    connection.execute("insert into shots values(randomblob(2000000))")
    expected_count += 1
subprocess.run(["cowstore", "quota", "set", "/", "none"], check=True, capture_output=True)
connection.close()
row_count, = sqlite3.connect("a/db", timeout=20).execute("select count(*) from shots").fetchone()
if row_count != expected_count:
    print(f"{expected_count} inserts succeeded, and the row count is {row_count}")
PYTHON
