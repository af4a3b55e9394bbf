"""Usage: write_rows.py DATABASE READER_COUNT. Prints each committed row. A reader begins after each of the first."""

import itertools
import sqlite3
import sys

database = sqlite3.connect(sys.argv[1], isolation_level=None)
database.executescript("pragma journal_mode=wal; pragma synchronous=full; create table rows(number)")
readers = []
for number in itertools.count(1):
    database.execute("insert into rows values(?)", [number])
    print(number, flush=True)
    if number <= int(sys.argv[2]):
        readers.append(sqlite3.connect(sys.argv[1], isolation_level=None))
        readers[-1].executescript("begin; select * from rows")
