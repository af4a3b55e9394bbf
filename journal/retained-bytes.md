# Bounding the retained versions below a quota

**Problem.** A quota counted only current versions, so a user with 10 MiB filled 0.7 GiB by saving one file again and again. Ending the oldest history would
let one user's loop erase a colleague's, so further data is refused instead. The catalog does not know which blocks versions share.

| measure | fails for |
| --- | --- |
| the size of each superseded version | a 4 KiB patch of a 100 GB file counts 100 GB |
| displaced bytes: what a commit overwrites, truncates or deletes | clone, patch, delete, which is how artists work: each clone counts whole |
| arrived bytes: what is uploaded, plus one quota for what was there before | a staging directory whose files move on |
| each file's own bytes, summed by directory | exact enough, but every patch of a clone would rewrite each ancestor's usage row |
| **the lower of displaced and arrived** | chosen: each is an upper bound, and their weaknesses rarely meet |

These were compared by reasoning, and `TestSharedAndMovedBytesAreNotCharged` has the three cases. Each quota has one row with both sums, and the change record returns its share
when it is purged. A commit without a quota pays nothing.

Four holes showed:

- With two quotas, uploading below one and deleting below the other left one sum of each at 0. A move into a quota now counts as arrived.
- A refused upload is kept as a deleted entry, which a user may repeat up to half of the free space. So the refusal has to precede the upload. It therefore depends on the sums before the commit, and not after it,
  and a lookup reports it. The limit can be passed by one commit.
- An upload of unknown size is refused only at its commit, and was kept without a bound, as an independent test found. Kept uploads have a third sum with the same limit, but at least 64 MiB.
  Adding them to the other sums would have let one oversized upload block the directory for six hours.
- After `purge`, the records would have returned their shares a second time. The row has the revision of its reset.

The factor 5 is a judgement: a directory may rewrite all that it holds five times in six hours. The client reports the uploaded size, so a modified client can understate it; the block servers know
the true figure, but not the path. [snapshots.md](snapshots.md) has what snapshots add to the sums.

## Lowering `retention`

The leader counts the versions and deletions that the next epoch would retire and the old setting would keep, and refuses without `--force` if there are any. It measures at most 200,000 and then says
"more than". Exact totals would need a counter in every commit. The check precedes the proposal, so it also works at level 2, and the logged entry is unchanged.
