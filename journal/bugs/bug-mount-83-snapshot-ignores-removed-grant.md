# mount-83: A mounted snapshot ignores the removal of a grant

Status: fixed

An independent tester, a model, found it with `mount --snapshot`, and in a working directory below `.cowstore-snapshots`. A path through the live directory is refused.

**Cause.** A snapshot's directories are loaded once and never revoked, and an open of `mount --snapshot` does not even reach the mount.

| option | judgement |
| --- | --- |
| The live mount's cache lease | Exact, but a warm open never reaches the mount, so nothing could renew or check it |
| A counter in each lease renewal | No new request, but up to 5 minutes late |
| **A pushed topic** | Chosen. It changes when any user loses access, and each mount then asks once whether that was its own. So another user's restriction empties no cache |

**Fix.** The mount replaces its copies, and has the kernel drop the names of files and the listings and attributes of directories. The names of directories stay, because `getcwd` fails below a dropped one.
It takes about a second, which the manual says. On `mount --snapshot`, which has no handles, reads of an open file that miss the page cache can then fail too.

**Test.** `TestSnapshots/a_removed_grant`
