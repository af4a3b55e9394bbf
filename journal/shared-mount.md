# One mount for a whole machine

## Problem

Each Unix user on a render node needed a mount, with its own lease, connections and page cache, because the store had no owners. A shot that two users
rendered was downloaded and cached twice.

## Who checks a call

| option | judgement |
| --- | --- |
| Extend the mount's own filter to all users | FUSE sends no supplementary groups or capabilities, so each check would read `/proc`. The sticky bit, `chown`, `utimes` and user namespaces would be written again |
| **`default_permissions`** | Chosen: the rules are the kernel's. The mount adds only the owner of a new entry, setgid directories, and clearing privilege bits at `chown` |

It has two costs. `access` no longer reaches the mount, so it ignores grants. And a directory's attributes have no timeout, so each component of a path takes a
`GETATTR` after its `LOOKUP`. A private mount therefore keeps its filter.

`shared_permissions.sh` makes about 50 calls as three users, on a local disk and on the mount, and the test requires equal output. It passed at the first run.
Two leaks were found by reading instead: `.cowstore-versions` listed the names of a directory with mode 711, and a reopen through `/proc/self/fd` gave a reader
the file that had replaced the one that the kernel had checked. One remains: such a reopen is checked against the mode of the last lookup.

All of `test/mount`, with its exercisers and the differential test, also ran once with `--allow-other` on every mount. Five checks failed because they describe a private mount: two
use one as a peer, and the others expect `chown` to be refused, `access` to follow grants, and root without `CAP_DAC_OVERRIDE` to lose its right to search. A sixth test's cluster found a port in use.

## Entries that other clients create

The CLI, the libraries and private mounts set no IDs, since a laptop's are not the farm's.

| option | judgement |
| --- | --- |
| They belong to the user who mounted | An artist's own `put` into their home directory would be root's, and read-only for them |
| The mount shows the directory's owner | The owner would change with a rename, and a cached entry would depend on its parent |
| **The catalog copies the directory's IDs at creation** | Chosen. It already reads that row to advance its times, so a commit reads nothing more |

A clone of one file does not inherit from its source, because `put` and the mount clone any similar file to share its blocks.

## fstab

`mount.fuse3` runs the subtype as a program, so a line of type `fuse.cowstore` needs no further file: `cowstore` takes a first argument that is an absolute path
for that call. It starts the mount in a new session and returns when that reports through a pipe. The source of the mount is the configuration's path,
or a second `mount -a` would not recognize it. Unknown options are refused, since ignoring `noexec` would be wrong silently. Mounting at boot through systemd is untested.

## Absolute symlinks

The store keeps the studio's form, which is what the farm's kernels resolve without any help. Other clients remove the prefix. A mount at another directory translates in
both directions, so `readlink` returns what `symlink` was given, and `rsync` finds no difference. Targets in the store's own form, such as `/show/a`, are not
translated on a mount: nothing tells them from `/usr/bin/python3`.
