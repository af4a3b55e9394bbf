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

**What remains** is the steady state of a file that is patched in place again and again, and of a chain of clones. With 5% of slack, the block that is cheapest to drop is at most a third dead, so each hidden byte costs at least two copied ones.

**On hard disks,** `studio --aged` with 24 workers made 7.9, 8.4 and 7.0 publishes a second, against 6.4, 6.5 and 5.5 in v0.3.0 beside it: **1.26 times,** where 1.4 is
required. These are runs of 30 s on `dev up --hard-disks`, with files of 256 MiB whose nodes were cached. The 6.7 reads of a publish take most of the disks' time, and cost what they did.
