# Paths that start at an inode

## Problem

The mount addressed everything by absolute path. After another machine swapped two directories, `rm *` in the old one emptied
the new one.

## Options

| option | cost |
| --- | --- |
| An inode field beside every path | Eight messages and a second form of every library call. A v0.1.0 replica ignores the field and acts on the wrong path |
| The expected inode of the parent as a precondition | Only ever gives `ESTALE`; a process cannot go on working in a renamed directory |
| A path syntax, `inode:12/name` (chosen) | One parser. v0.1.0 refuses it as not absolute |

Grants and quotas belong to paths, so the catalog follows parent pointers up and then resolves that path down. A deleted
inode keeps its parent pointer, and only the way down shows that it is still linked. That costs two row reads for each
component instead of one, and nothing for an absolute path.

Expanding all paths at the start of a commit would have been simpler, but an earlier operation of the same commit can move
the directory. Each is expanded when its operation runs, and its quotas are collected then.

The turn queue and the combiner key their queues by the text of the path, so writers that name one file in both ways
compete by compare-and-swap. That costs fairness and not correctness.

## `..` and `getcwd` after another machine's move

The kernel answers both from its dentries without a request, and moves a dentry only when a process looks up the new name. NFS
leaves it at that. The mount now makes that lookup itself, through a child process: a server that is killed while it waits for its own
reply never ends.

| when it notices the move | result |
| --- | --- |
| `default_permissions`, which sends a GETATTR before each `..` | not built: the kernel would answer `access` without regard to grants |
| in a request on an ancestor of the caller's working or open directories | kept: one more catalog lookup for such a request, then `ESTALE`, on which the kernel resolves the path again |
| by polling those directories of all processes, every 0.25 to 3 s | kept, for `getcwd`. 10,000 mounts with one each cost 3,300 lookups/s |

The last lookup of a call that changes the old parent holds that directory's lock, under which the kernel refuses the move. Queuing behind
the lock does not help, because the repeated call resolves `..` before it waits. The request does not say whether the path had a `..`,
so failing it would also fail absolute paths. Letting the call proceed made `echo > ../file` overwrite a file in the old parent.
The request after that lookup now gets `ESTALE`, on which every call resolves its path again. An absolute path then waits for the move in
an ancestor's lookup, and succeeds. `..`, and a name in the mount's root, cause no such lookup, and fail.

A failed revalidation is followed by a second LOOKUP in the same directory, so `ESTALE` must be returned twice.

## Two holes in the check of `..`

`TestChangeNeverAppliesToFormerParent` passed on a loaded machine, and failed on an idle one.

- `rmdir ../empty` removed the former parent's entry in 7 of 30 runs. Only LOOKUP checked `..`, and the kernel sends none for a name that it
  has cached. Removals and renames now check for themselves: 0 of 30. The cost for `rm -rf` is unmeasured.
- `chmod ..` then changed the former parent in 1 of 30. The likely cause, from reading the code: the poll relocated the working directory between
  the kernel's resolution and the request. A change of attributes that overlaps the poll's relocation now gets `ESTALE` until the
  kernel has resolved it again. Applying that to every change failed: an absolute `mkdir` had already used the kernel's single retry.
  So the race remains for changes of entries and files, and for origins that are open directories.
