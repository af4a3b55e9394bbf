#!/bin/bash
# shellcheck disable=SC2154 # common.sh assigns is_control.
# Trigger: a mount's lease ends after BEGIN EXCLUSIVE and before the transaction's first write. The control rolls back first.
# Expected (B2): another mount's later transaction stays. Observed: the first mount's journal rolls it back.
source "$(dirname "$(realpath "$0")")/../common.sh"
start_cluster --catalogs 1 --block-servers 3 --set lease_ttl=5m --set retention=10m
python3 -c 'import sqlite3, sys; sqlite3.connect("initial.db").executescript(sys.argv[1])' "create table head(id); insert into head values('initial')"
cowstore put initial.db /bank.db >/dev/null || report_setup_error "cannot create the database"
start_mount a
start_mount b
timeout 60 python3 - "$is_control" >value <<'PYTHON' || report_pass "a call failed before the last read"
import contextlib, json, sqlite3, subprocess, sys

holder = sqlite3.connect("a/bank.db", isolation_level=None)
holder.execute("begin exclusive")
holder.execute("select id from head").fetchall()
if sys.argv[1] == "true":
    holder.execute("rollback")
for lease in json.loads(subprocess.check_output(["cowstore", "lease", "ls", "--json"])):
    subprocess.run(["cowstore", "lease", "end", str(lease["id"])], check=True, stdout=sys.stderr)
with contextlib.closing(sqlite3.connect("b/bank.db", timeout=8, isolation_level=None)) as writer:
    writer.execute("update head set id = 'acknowledged'")
if holder.in_transaction:
    try:
        holder.execute("update head set id = 'refused'")
        holder.execute("commit")
    except sqlite3.Error as error:
        print("the first transaction failed:", error, file=sys.stderr)
holder.close()
print(sqlite3.connect("b/bank.db", timeout=8).execute("select id from head").fetchone()[0])
PYTHON
[ "$(cat value)" = acknowledged ] || report_bug "a committed transaction was lost: the row is '$(cat value)'"
report_pass "the committed transaction stayed"
