# Patches of aged files

**Problem.** A publish of `studio --aged` wrote 2.6 times the bytes of one of `studio`, at 4 MiB blocks. An aged leaf is at its bound of 5% hidden bytes, so a patch must free as many as it hides, and
copies about four times that. Every clone of the file repeated this.

| option | result |
| --- | --- |
| A bound of 25% | By arithmetic a patch still writes over twice its bytes, and files take a fifth more space |
| Compact further once the bound is reached | No gain in the mean, by reasoning: a base is then anywhere between the two marks, and the clone that crosses pays for all |
| Edits in place stop one block before the bound, and the first patch of a clone or copy uses that (chosen) | 27.2 MB became 16.8, against 10.6 for a new file: **1.58 times** |

The bound and the format are unchanged. The headroom costs a clone no space while its source exists, because the hidden bytes are the source's. It is kept only by rewriting written slots, so no more merges become stale.

**What remains** is the steady state of a file that is patched in place again and again, and of a chain of clones. With 5% of slack, the block that is cheapest to drop is at most a third dead, so each hidden byte costs at least two copied ones.
