"""Inserts rows into the database sys.argv[1] in WAL mode, and prints the number of each committed one."""

import itertools
import os
import sqlite3
import sys

database = sqlite3.connect(sys.argv[1], isolation_level=None)
database.executescript("pragma journal_mode=wal; pragma synchronous=full; create table rows(number)")
for number in itertools.count(1):
    database.execute("insert into rows values(?)", (number,))
    os.write(1, b"%d\n" % number)
