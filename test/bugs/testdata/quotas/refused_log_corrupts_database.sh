#!/bin/bash
# Trigger: another client fills a quota, which refuses a commit of SQLite's log. Once there is space, a second process writes.
# Expected (mount.md, M8): the database is intact. Observed: its checkpoint overwrites a synced table with zeros.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/../connectors/connectors.bash"
start_stable_cluster --catalogs 1
start_mount a
cowstore quota set / 3MB >/dev/null || report_setup_error "quota set failed"
run_python_case <<'PYTHON'
import contextlib, json, sqlite3, subprocess
import cowstore
client = cowstore.Client()
connection = sqlite3.connect("a/db", isolation_level=None)
connection.executescript("""pragma journal_mode=wal; create table shots(take); create table notes(text);
    insert into shots values(1); pragma wal_checkpoint(truncate); insert into notes values('first'); pragma synchronous=normal""")
used_bytes = json.loads(subprocess.check_output(["cowstore", "du", "/", "--json"]))["logical_bytes"]
with client.open("/render", "wb") as render:
    render.write(bytes(0 if is_control else 3_000_000 - used_bytes))
with contextlib.suppress(sqlite3.OperationalError):
    connection.execute("insert into shots values(2)")
client.remove("/render")
subprocess.run(["sqlite3", "a/db", "insert into notes values('second'); pragma wal_checkpoint"], capture_output=True)
connection.close()
try:
    sqlite3.connect("a/db", timeout=20).execute("select * from shots").fetchall()
except sqlite3.DatabaseError as error:
    if "malformed" not in str(error):
        raise
    print(f"the table shots is unreadable: {error}")
PYTHON
