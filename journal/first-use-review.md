# The first-use review

The reviewer wrote none of the code before this review. Everything ran on an 8-core VM shared with other work, at a load
average of 35 to 65.

## What was tried

As a new user without root, from a fresh clone with empty module and build caches:

| step | result |
| --- | --- |
| `go run ./cmd/cowstore demo` | passed in 5 min 13 s, of which the demo took 15 s. It left `TMPDIR` empty |
| the README's local cluster | the program was not on `PATH`; see below |
| about 190 commands: flags, JSON fields, exit codes, `dev`, `bench`, odd paths and sizes, a configuration with CRLF and a byte order mark | no departure from the specified interface |
| `put` and `get` of 300 MiB in tmux | one progress line, replaced by the result |
| `make wheel`, the Python guide and the Go examples | passed, except for `pip install`; see below |
| `make test-programs test-python`, and tests of three Go packages | passed. Those that need root or FUSE are skipped, with the reason |

This machine's `/dev/fuse` has mode 0600, so that user could not mount. The mount and deployment guides ran as root, through
their tests. The lint step was not run with empty caches.

## Caveats that stood in for a safe default

### The mount discarded unsaved data

An upload timeout, an expired lease and an unresolved commit each dropped writes that had succeeded.

| option | result |
| --- | --- |
| Retry uploads for ever, as a hard NFS mount does | Rejected. The mount ignores interrupts, so the writer could not be killed, nor the mount stopped |
| Copy every write to a local file | Rejected. It survives any outage, but needs up to 300 GB on the workstation and writes everything twice |
| Make the blocks of a failed upload dirty again, and copy the file into a new transaction when its own has ended | Chosen. It needs no more memory, and no I/O without a fault |

The first two were rejected by reasoning, and not built. The library keeps its permanent errors by default, because they stop a
program that ignores a short write from publishing a gap. The mount diverts such a file to a recovery name instead.

A restored block must count as wholly written: a partly stored tree may have dropped the pointer from which its gaps were filled.
The outage test also showed a 16 s stall with a timeout of 4 s. The search for a base went on after an error, one timeout for each
block, and now ends at the first.

#### Second review

Someone who did not write them read commits 5009f91 and b29dedb.

- **`Adopt` keeps R6.** It copies bytes and never pointers, and the commit names the same base, so the catalog refuses it if that was
  purged. No test showed either, because the mount's tests end within the grace period. `adopt_test.go` now collects garbage.
- **One bug.** A transaction also closes under a live lease: after an unknown outcome, or through `Resolve`. Once its blocks were
  collected, `Adopt` returned `ErrCorrupt`. It now returns the documented `ErrLeaseExpired`.
- **The replacement of `TestOutage` is as strict.** Its three removed assertions (`EIO` from the write, `EIO` from the close, an unchanged
  file) are in `TestFailedWriteIsNeverPublished`. The write grew to 100 MiB because a smaller one is now buffered, which
  `TestBlockServerOutageLosesNoWrite` checks byte for byte. The new prefix check would pass with no accepted byte, and now requires some.

### A restore gave access back

Revocations and removed grants after the backup were undone, and an administrator added after it could not be revoked.

| option | result |
| --- | --- |
| Revoke every user at a restore | Rejected. Each workstation would need new credentials during a disaster |
| Refuse unregistered credentials | Rejected. It does not cover a user whom the backup still lists |
| Block servers save the list that they already poll, and the restore applies the union | Chosen. The list now also has the valid credentials, and the revision at which each user last lost a grant |

A user who lost one grant after the backup loses all of them, because sending every grant to every block server would disclose paths.

## Smaller findings

| finding | change |
| --- | --- |
| `go install` put the program in a directory that a new user's `PATH` lacks | the README builds it and sets `PATH` |
| `patch --truncate 1.5` cut the file to 1 byte | a fraction needs a unit |
| A conflict under `--if-version`, or of `patch` in place, advised `--force`, which is then a usage error | it is advised only where it is valid |
| Debian's pip refused the Python guide's command | the guide creates a virtual environment |

## Not fixed in that pass

- The mount reports an error and loses an unsaved file if the cluster is full, a quota is exceeded, it is stopped during an
  outage, or it uploaded blocks and was then out of contact for longer than `lease_ttl` plus `grace_period`.
- A revocation is lost if every catalog replica is destroyed before any block server has polled, which takes up to a second.
- Backups are off until the operator names a directory. Only a Prometheus alert reports that.
- After `server remove`, `dev up` waits 15 s for the removed server to appear in the status. Counting `server ls` instead did not
  help, because it omits that server too.

## The pass before v0.1.0

Another reviewer, who had written none of the code either, began at commit 4406f49 on the same kind of VM, at a load average of
up to 45. The user was again new and not root, with a fresh clone and empty Go caches. Debian's packages were already installed.

| step | result |
| --- | --- |
| `go run ./cmd/cowstore demo` | passed in 1 min 19 s, of which the demo took 9 s. It left `TMPDIR` empty |
| `make test`, niced | 9 min 10 s. One test failed, after waiting three minutes; see below |
| the CLI, access, backup and Python guides; the `gc`, `server` and `verify` commands | the findings below |
| `put -r` and `get -r` with odd names, read-only directories, holes, a quota, SIGINT and SIGKILL | a rerun completed each, and the trees compared equal |
| 200 appends with `MergeAppends` from 20 goroutines, and all 36 pairs of six kinds of edit | every append was at its reported offset; one finding |
| 3,000 commits of 200 KiB from one client, one every 1.5 ms | 134 were refused as overloaded, and exactly the others existed |
| 29 variants of a configuration file | 19 gave the expected result, and 10 were refused with the line or the key |

The mount ran as root, because `/dev/fuse` still has mode 0600. The deployment guide, also as root, and the replacement of a
divergent replica ran only through their tests.

### A restore reported intact partitions as lost

`TestRestoreAfterTheClusterChanged` never saw a healthy cluster: `status` said that 11 partitions had lost all disks. The backup guide
has a caveat about that alert, so the first guess was a test that ignores it. The log showed otherwise. The leader adopted 31 later
partitions 81 ms after its election, once the three servers of the backup had reported. The three newer servers registered 26 to 69 ms
later, when repair was already giving their partitions empty members. Adoption now waits the 3 s that a new leader allows any server.
The unchanged test then passed 16 of 16 runs at a load average of about 65, and a unit test fails without the wait.

### A caveat protected the mount's `apply.sh`

The guide said to run the script "on that version or a copy". Nothing checked that: it would truncate and overwrite a newer version, or
fill a mistyped name with zeros. On a mount, each of its commands was also a commit.

| option | result |
| --- | --- |
| Compare a digest of the base | Rejected. The script is written when the cluster may be unreachable |
| Call `cowstore patch --if-version` | Rejected. The version may be purged by then, and a patch truncates only after its writes |
| Compare size and modification time, change a temporary copy, and rename it | Chosen. The copy counts against a quota until the rename |

The first two were rejected by reasoning, and not built.

### Other findings

| finding | change |
| --- | --- |
| `MergeAppends` moved a write that began past the end: a byte written at offset 6 was committed at 7, 8 or 9 | only one contiguous write from the end is an append. The model test now draws its appends without a gap |
| `user ls` omitted `admin`, whose key was still valid | it is listed until it is revoked |
| After `user revoke admin`, `dev up` failed after two minutes | it polls with a node's identity |
| Six stores on one disk of 252 GiB reported 1.5 TiB | a store without `capacity` reports its device, and the leader divides the size among the stores of one host and device |
| A `catalog restore` that found a running replica advised `--force`, which skips another check | only file commands advise it |
| The configuration guide put stores on mount points, against the deployment guide | it uses subdirectories |
| The program's version was `(devel)`, the wheel's 0.1.0, and the archive had none | all three read `internal/release/VERSION` |
| The Python guide stopped at `import fsspec`, and the Go guide had no `go get` | both have the step |

### Not fixed

- A partition of the backup whose three copies all moved afterwards is still reported as lost until the first sweep.
- Backups are off by default, and `dev up` takes 15 s after `server remove`, as in the first pass.
- Without root, `make test` cannot install Debian's packages. It names them, skips their tests, and can still exit 0.
- `get`, `get -r` and `catalog backup` replace a local file without asking, as `cp` does.
