# Rules that bounded models rejected

Two bounded models were checked before any code was written: one of commits, garbage collection and repair, and one of catalog restarts. The counts
below are from their recorded results; we did not rerun them. They are kept because each rule looks like a harmless
simplification of today's code.

## Garbage collection and repair

The accepted rules had no violation in 1.6 million random schedules. "Schedules" is how many the search needed to break a variant.

| tempting rule | what breaks | schedules |
| --- | --- | --- |
| Roots are the current versions | a clone made behind the scan, whose source is then deleted, is freed | 1,307 |
| Test "dirty" on each page of the scan | a family is marked from its middle and swept whole | 771 |
| Accept a rerun shard that skipped another family | that family is freed | 61 |
| Let two cycles mark at once | live blocks fall under the tombstone | 673 |
| Give a skipped family no frontier | its swept blocks can return | 1 |
| Rebase keeps its blocks in another family | they are indexed under the old family, and freed | 1 |
| Rebase keeps pointers of the old base | garbage becomes reachable | 8,652 |
| The combiner checks only its own transaction | an expired patch commits freed blocks | 434 |
| A merge conflict is answered from memory | a duplicate commits after the refusal | 975 |
| No cached result means "refused" | the commit had applied | 376 |
| An unknown commit stops holding the epoch | its version is purged before the client pins it | 24 |
| A joining replica takes the sweep state first | all live blocks look dead; the last copy is dropped | 3; 1,970 for the loss |
| Tombstone test and row insertion are two steps | a sweep between them is undone | 1 |
| Delete a copy that the map does not list | the only copy is dropped | 865 |
| A full pass marks dirty families only | all quiet files are freed | 561 |
| An index rebuild keeps the sweep state | lost rows look dead | 92; 10,386 for the loss |
| Two acknowledgements are enough for a put | blocks stay under-replicated | 1 |
| A put may carry any generation | the last intact copy is dropped | 16,970 |

## Catalog restarts

| rule | failed runs, 3 and 5 replicas |
| --- | --- |
| trust every disk, as plain Raft does | 644 and 729 of 1,000 |
| a marker with term and log end; the highest log reported only restricts votes | 48 and 64 of 1,000 |
| R14: a marker with an incarnation; two poll rounds; copy the highest log | 0 of 100,000 each |

Of 21 weakened forms of R14, nine failed only under a directed schedule and one first failed at seed 50,265.

**Consequence for our tests.** Several mistakes need more than 10,000 random schedules even in a tiny model. Random
simulation of the production code cannot be the only guard, so each rule also gets a directed test.
