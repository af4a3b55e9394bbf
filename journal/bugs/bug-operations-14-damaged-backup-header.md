# operations-14: A backup with a damaged header is restored, with a wrong time

Status: fixed

Found by the operations tester, a model. No checksum covered the header, whose time is only displayed.

A checksum field inside the header passed the script, and was undone, because it needed a feature level. It would also have been weak: damage to
its tag or to the header's length removes the field, and with it the check. A second file would not travel with the backup.

Level 3 had four versions of the file, one for each combination of its parts. It now has one, whose header names the parts and is followed by its
CRC32C. `TestEveryFlippedBitOfAHeaderIsRefused` covers the magic, the version, the length, the header and the checksum. A backup of level 1 or 2 has
no checksum there, so its time stays unchecked.
