# store-5: A full file system stays full after deletions

Status: fixed

The block layer tester, a model, let another program retry a write on a full file system for 10 s. Deleted data was never
deallocated afterwards.

**Cause.** Any index flush or spool write deleted the ballast, and the other program took its space. Deallocation needs a flush
first.

**Fix.** Only a flush that precedes a deallocation uses the ballast, an eighth at a time, and each step of reclamation restores
it. The spool falls back to memory. Punching before the flush was rejected, because a crash would leave rows without content. A
program that takes all eight parts before the index can write still stops reclamation, which then resumes by itself once any space
is free.

**Test.** `TestBallastIsKeptForAFlushThatFreesSpace` failed without the fix. The script passes.

**Cost.** Seven more files in each store.
