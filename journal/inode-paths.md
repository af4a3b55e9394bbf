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
