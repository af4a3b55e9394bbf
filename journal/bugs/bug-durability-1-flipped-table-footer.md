# durability-1: One flipped bit in one replica's state file removes committed files from all three replicas

Status: fixed

Found by the durability tester, a model. The version in a table's footer flipped from 5 to 4, and Pebble read the table as empty.
A snapshot then spread the loss ([durability-3](bug-durability-3-copy-confirms-its-source.md)).

Footers of that format have no checksum. The state's file system now refuses to open a table below version 5, which no release
wrote. I first also moved to `FormatTableFormatV6`, whose footers have one, and undid that: it does not protect existing tables,
and a new stored format needs a feature level.

`TestOldTableWithALoweredVersionIsRefused` fails without the fix, and the tester's script passes. Cost: one read for each opened
table.
