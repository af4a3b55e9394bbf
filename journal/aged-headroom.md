# Patches of aged files

**Problem.** A publish of `studio --aged` wrote 2.6 times the bytes of one of `studio`, at 4 MiB blocks. An aged leaf is at its bound of 5% hidden bytes, so a patch must free as many as it hides, and
copies about four times that. Every clone of the file repeated this.

| option | result |
| --- | --- |
| A bound of 25% | By arithmetic a patch still writes over twice its bytes, and files take a fifth more space |
| Compact further once the bound is reached | No gain in the mean, by reasoning: a base is then anywhere between the two marks, and the clone that crosses pays for all |
| Edits in place stop before the bound, and the first patch of a clone or copy uses that (chosen) | see below |

MB written for each publish, by `studio` on 200 files of 256 MiB for 10 s. Two figures are two seeds.

| headroom in blocks | a slot is rewritten for it if it hides | new | aged | ratio |
| --- | --- | --- | --- | --- |
| none | | 10.6 | 27.2 | 2.57 |
| 1 | over 5% | 10.6 | 16.8 | 1.58 |
| 1 | over 20% | 10.6 | 22.7 | 2.15 |
| 2 | over 5% | 10.7 | 16.9 | 1.59 |
| 2 (chosen) | over 12.5% | 10.7 | 16.0; 15.7 | 1.50; 1.47 |
| 3 | over 12.5% | 11.4; 11.5 | 16.4; 15.4 | 1.44; 1.34 |

The target is 1.5, so the chosen row only just meets it. The last row's ratio falls because new files get worse.

The bound and the format are unchanged. The headroom costs a clone no space while its source exists, because the hidden bytes are the source's. It is kept only by rewriting written slots, so no more merges become stale.

## Headroom that grows with the edits

That ratio was 1.49 to 1.50 in later runs. Nearly all of the extra bytes came from clones that are edited in place, which paid the steady state's price from their second edit on. A model of the slots reproduces
the measured 16.0 MB as 15.6. These are its MB for each publish, on 200 files of 64 blocks, as the mean of 60 seeds for 150 publishes and of 4 for 3,000.

| headroom in blocks, after n edits in place | new files | aged, 150 publishes | aged, 3,000 |
| --- | --- | --- | --- |
| 2 (before) | 10.3 | 15.6 | 19.0 |
| 1; 1.5 | 10.2 | 16.4; 15.8 | 19.2; 18.9 |
| up to 3, with a threshold for rewrites that falls as the headroom does | 10.5 | 15.5 | 18.3 |
| 0.7 up to n = 8, then 2.5 | 10.2 | 13.1 | 17.5 |
| **0.7 + n/8, up to 3 (chosen, with 0.75)** | 10.2 | 13.2 | 17.6 |
| 0.7 + n/16, up to 3 | 10.2 | 12.9 | 17.3 |

No rule that sees only the tree gains much, because a clone has its source's tree. The number of edits predicts whether a file will pass its headroom on, so the catalog's entry now counts them, in 3 bytes of an edited
file's row. The last row needs 37 edits to reach its headroom, for 2% less. Real processes then wrote 10.6 and 13.8 MB in each of three runs, a ratio of **1.30.**

**What remains** is the steady state of a file that is patched in place again and again, and of a chain of clones. With 5% of slack, the block that is cheapest to drop is at most a third dead, so each hidden byte costs at least two copied ones.

**On hard disks,** [now about 1.4 times](request-cost.md#results). Before the growing headroom, `studio --aged` with 24 workers made 7.9, 8.4 and 7.0 publishes a second, against 6.4, 6.5 and 5.5 in v0.3.0 beside it: **1.26 times,** where 1.4 is
required. These are runs of 30 s on `dev up --hard-disks`, with files of 256 MiB whose nodes were cached. The 6.7 reads of a publish take most of the disks' time, and cost what they did.
