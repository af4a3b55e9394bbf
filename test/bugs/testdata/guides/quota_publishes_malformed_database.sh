#!/bin/bash
# Trigger: a quota refuses a write of SQLite, which has no journal. The control writes the same amount with dd.
# Expected (M8, M10): the file is unchanged, and there is a local copy. Observed: a part of the transaction is published.
source "$(dirname "$(realpath "$0")")/../common.sh"
start_cluster --catalogs 1 --set lease_ttl=60s
start_mount a
python3 - <<'PYTHON' && cowstore put original /database && cowstore quota set / 1MB || report_setup_error "cannot create the database"
import sqlite3
sqlite3.connect("original").executescript("create table t(v);" + "insert into t values (randomblob(3000));" * 100)
PYTHON
if $is_control; then
  dd if=/dev/urandom of=a/database bs=4096 count=500 conv=notrunc && report_setup_error "the quota refused nothing"
else
  python3 - <<'PYTHON' && report_setup_error "the quota refused nothing"
import contextlib, sqlite3
with contextlib.closing(sqlite3.connect("a/database")) as connection:
    connection.executescript("pragma journal_mode=OFF; update t set v = randomblob(15000)")
PYTHON
fi
cowstore get /database current || report_setup_error "get failed"
cmp original current && report_pass "the file is unchanged"
python3 -c 'import sqlite3; print(sqlite3.connect("current").execute("pragma integrity_check(2)").fetchall())' 2>&1 | tail -n 1
report_bug "the refused save changed the file, and left $(find recovery -name 'cowstore-recovered-*' | wc -l) local copies"
