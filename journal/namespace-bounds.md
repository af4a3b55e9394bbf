# Bounding the work of the namespace

## Problem

Two renames moved a tree one level down, without limit. At depth 3,000, `restore -r` built every ancestor's path while the
entry was applied, and all replicas ran out of memory at each replay. Reading the code showed further products of limits:
10,000 operations times 256 components, 10,000 quotas, 128 KiB of attributes, or all deletions of one name.

## Path limits

| option | result |
| --- | --- |
| Walk the tree at each rename | Linear in the tree, inside the applier |
| Walk before proposing | Misses concurrent renames, and earlier ones of the same commit |
| Keep the exact maximum in each directory | A deletion must scan the siblings |
| Keep an upper bound in the usage row (chosen) | No additional row |

Only if the bound exceeds a limit, or v0.1.0 created the directory, are up to 32,768 entries measured. A larger tree from
v0.1.0 can therefore still be moved past a limit. It stays readable, because reads accept any existing path of up to 4 MiB.
The first version copied the recorded bound when a restore merged two directories, which was 0 for a directory from v0.1.0.
A test at both feature levels found that.

## Other work

One commit has a budget of steps. Counting row accesses in the transaction would be more general, but would make every later
optimization a change of format, so the charges are explicit.

Before an upgrade is finalized, a commit must apply as in v0.1.0. The leader executes it on a snapshot with the new rules, and
logs a refusal through `CommitPatches`, which v0.1.0 understands. 30,000 random commits, with clones and epochs, gave the same
state hashes at feature level 1 as the code before this change.

Refusing a total above 2^63 bytes would have let one user's sparse files stop everyone's writes, so usage has 128 bits.

## Restoring a tree that was removed entry by entry

| option | result |
| --- | --- |
| Restore all entries in the commit | Fails above 32,768 entries |
| The client restores them in batches | Not atomic, and each client needs the logic |
| Number each lease's runs of removals | Removals elsewhere bridge a pause, and bring back old deletions |
| Relink them inside the deleted directory first (chosen) | Bounded batches, then the usual atomic restore |

The oldest are relinked first, so an interrupted restore finds the remainder without a gap.
