#!/bin/bash
# shellcheck disable=SC2154 # common.sh assigns script_directory and is_control.
# Trigger: a process is killed while it writes an SQLite database in WAL mode.
# Expected (M5): its writes go to a recovery name. The control uses a rollback journal.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/../writes/writes.bash"

run_mount_case <<'PYTHON'
if (child_pid := os.fork()) == 0:
    database = sqlite3.connect("a/rows.db", isolation_level=None)
    database.executescript(f"""pragma journal_mode={"delete" if is_control else "wal"}; create table rows(content);
        pragma synchronous=off; pragma cache_size=1; begin; insert into rows values(zeroblob(1000000))""")
    os.kill(os.getpid(), signal.SIGKILL)
os.waitpid(child_pid, 0)
time.sleep(2)
for path in Path("b").iterdir():
    if "recovered" not in path.name and path.stat().st_size > 500_000:
        print(f"{path.name} has the killed process's unsynced writes")
PYTHON
