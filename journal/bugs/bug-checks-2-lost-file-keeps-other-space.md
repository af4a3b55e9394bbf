# checks-2: After a crash, one lost file keeps the space of unrelated deleted files

Status: fixed

Found by a tester, a model, by reading. It shows on fd9302c too. It breaks G10: beside a family with an unreadable tree node,
other families proceed. It is the symptom of [segments-2](bug-segments-2-zeros-wait-for-an-earlier-client.md), without a client
of an earlier release.

One file had lost its tree. 480 files of 40 KiB were written, a block server was killed and started, and 360 of them were deleted.
Ten cycles after another server had fallen to 4,812 KiB, the killed one still had 15,784 KiB. It showed in both runs. The control,
which deletes the lost file first, left 4,812 KiB.

**Cause**, from reading. A crash quarantines the unused zeros of the open segment of small blocks, and only compaction frees
such blocks. `salvager.inspectReplicas` ends no quarantine while a sweep state has a skipped family, and every replica's state has
all of the cluster's. So each crash of any store keeps one more segment until the lost file is deleted.

Test: `test/bugs/testdata/checks/lost_file_keeps_space_of_other_files.sh`.

**Fix.** That of segments-2, with its test. The script passed, with 4,812 KiB, and was removed.

A new tester, a model, saw `verify --data` pass after the compaction, a second kill, a start of fd9302c and a rebuild of the index.
