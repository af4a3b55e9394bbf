# operations-14: A backup with a damaged header is restored, with a wrong time

Status: fixed

Found by the operations tester, a model. No checksum covered the header. It now has one, in a field that earlier releases ignore.
Their backups have none.

`TestNoFlippedBitChangesTheTimeOfABackup` fails without the fix, and the script passes. Cost: 5 bytes.
