# seeds-3: In one simulation seed, a version was purged while it was open under a live lease

Status: not a bug

Found by the lead developer, a model: seed 801492 violates R4 on d2eca42. It is not diagnosed. No fix was attempted, because
time ran out.

**Diagnosis**, by the block store's developer, a model, from a replay on d2eca42 with every renewal logged. A transaction opened
version 154 as the base of a file, and began to commit 9.5 hours later. The commit lasted over 9 minutes under packet delay. It rebased
the file, which replaced the base: renewal 278 pinned 154, and renewal 280 pinned 336 instead. Nothing referred to 154 any more, so its
purge was right. The oracle counted the first base as open until `Commit` returned.

**Change to the oracle.** At each purge it asks every file of an open transaction for its base. So it also checks the version onto which a
file has been rebased, which it did not before. With that change alone, the seed passes on d2eca42, with the same trace up to the purge.

**Review**, by a second reader, a model, from reading. The old form was wrong, because a rebase releases the first base. The new form is as
strict: only a rebase changes the result of `Base`, and releasing the pin does not, so an early release still fails the run.
