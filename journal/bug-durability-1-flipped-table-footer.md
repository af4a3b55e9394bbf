# durability-1: One flipped bit in one replica's state file removes committed files from all three replicas

Status: fixed

Found by the durability tester, a model. The version in a table's footer flipped from 5 to 4, and Pebble read the table as empty.
A snapshot then spread the loss ([durability-3](bug-durability-3-copy-confirms-its-source.md)).

Footers of that format have no checksum. New tables use `FormatTableFormatV6`, which has one. That alone would leave existing
tables exposed until their compaction, so the state's file system also refuses to open a table below version 5, which no release
wrote.

`TestOldTableWithALoweredVersionIsRefused` fails without the fix, and the tester's script passes. Cost: one read for each opened
table. v0.1.0 has the same Pebble and opens the new format; `TestGoingBackUnderLoad` passes.
