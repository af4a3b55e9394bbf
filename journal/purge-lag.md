# Purges that fell behind the commits

**Problem.** The next run at full size after [the stall was fixed](full-cluster.md) filled its stores again, in 600 s. No cycle stalled, but 950 GB were written and 400 freed. The status was healthy beside overdue garbage.

| suspect | verdict |
| --- | --- |
| Dead extents that are not deallocated | No: allocated bytes were within 5% of the live ones throughout |
| Deferrals | Not the cause: complete cycles came every third, and freed only 43 to 68 GB each |
| **Versions that were due and not purged** | Yes. A complete cycle's nodes grew from 1.5 to 6.5 million. After the last commit, the leader still purged 20,000 to 28,000 rows a second for the remaining 50 s |

**Cause.** In a backlog the leader proposed a round of batches, and then paused for as long. A round had one batch of 256 rows, plus two for each 256 commits during the previous round. But a round lasts one round trip of the log,
in which there are under 128 commits, so that division gave 0. The rate was thus 256 rows in two round trips: the run shows 8,300 to 9,300 a second at any time in its steady state, and 25,000 once idle.

6,000 commits a second need 6,000 rows for their records, and as many again for the roots of the versions that are purged during a mark. Those go first. So a backlog makes the marks longer, and longer marks leave less for the purges.
The previous run had 11,000 to 13,000 rows a second at the same load, and just kept up at first. One machine never showed it, because its round trip is short.

**Wrong guess,** in the earlier analysis: that families growing past the threshold of deferral was where that run's garbage began. They may have grown for this reason too; its samples cannot tell.

| option | verdict |
| --- | --- |
| Round the division up | Two batches in every round at any load, and still a rate that falls with the round trip |
| Double the batches while the lag grows | One large delete looks the same, and would take the applier from the commits |
| Four rows for each commit, the most that one causes | 28,000 cold rows a second during a large delete, which can saturate the applier |
| **A rate of 4,096 rows plus two for each commit, and as many batches as that needs in a round trip** | Chosen. At most 8 batches |

The other rows of a commit are its root and up to two dirty rows. They are deleted without a read, so a round that has only those takes four times as many.

| test, in virtual time | before | after |
| --- | --- | --- |
| versions left after 15,000 were superseded in 30 s, with a round trip of 500 ms | 9,000 | under 3,000 |
| rows a second at 6,000 commits, in a model with round trips from 0 to 60 ms | | over 15,000, in rounds of at most 2 batches up to 10 ms |

## Health

`purge_backlog` was a warning after one hour, whatever the settings. It now makes the cluster unhealthy at the threshold of `gc_stalled`, once the backlog has also lasted that long: a shorter retention makes hours of purges due at once.

Six cycles of deferral also exceed the deadline if each takes longer than its interval. A cycle now defers only within six intervals of the last complete one.

## The leader's CPU time in a backlog

An earlier run's leader used 2.6 cores after its load had ended, which was put down to purges. In this run's last 48 s there was no client, one cycle, and 18,000 to 28,000 rows a second. The leader used 1.2 to 1.9 cores, and 2.2 and 3.1 in two of the eight intervals.
A follower used 0.4, with bursts of 2 cores for 10 to 20 s, which are probably compactions. So the rows themselves cost about 15 µs each, and nothing was changed for it. In a profile of a leader under the full load in the run before, purges took 0.13 cores in the applier and 0.27 to load their rows, of 2.7.
