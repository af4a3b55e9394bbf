#!/bin/bash
# Trigger: a write grant is removed while a program has a database open in WAL mode. A full cluster has the same effect.
# Expected (M8): its statements fail. Observed: SIGBUS kills it.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/../connectors/connectors.bash"
start_stable_cluster --catalogs 1
{ cowstore user add mira --output mira.toml && cowstore grant mira write /; } >/dev/null || report_setup_error "cannot add the user"
start_mount a --config mira.toml
ulimit -c 0
/usr/bin/python3 - "$is_control" <<'PYTHON'
import contextlib, sqlite3, subprocess, sys
connection = sqlite3.connect("a/db", isolation_level=None)
connection.executescript("pragma journal_mode=wal; create table shots(take)")
subprocess.run(["cowstore", "grant", "mira", "write" if sys.argv[1] == "true" else "read", "/"], check=True, capture_output=True)
for statement in ["insert into shots values(1)", "select * from shots"] * 4:
    with contextlib.suppress(sqlite3.OperationalError):
        connection.execute(statement).fetchall()
PYTHON
case $? in 0) report_pass "the program survived" ;; 135) report_bug "SIGBUS killed the program" ;; *) report_setup_error "the program failed" ;; esac
