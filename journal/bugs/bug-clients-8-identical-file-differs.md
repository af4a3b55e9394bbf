# clients-8 (= library-13): `put -r` refuses a tree because an identical file "exists and differs"

Status: fixed

The tester of the command line and Python, a model, found it, as did others. Overlapping slices of one block got no
signatures, and missing signatures counted as differences.

Overlapping spans are requested separately. If a request fails, `CompareBlock` reads the block.

`TestBlockWithARepeatedRangeEqualsItself` failed without the fix. The script passes. Cost: a request for each overlap.
