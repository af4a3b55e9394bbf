# writes-2: A killed lock holder makes another holder die of SIGBUS

Status: fixed

The tester of the fixes, a model, found this regression from [mount-7](bug-mount-7-killed-holder.md). A writeback
counted for all holders, and a handle's failure also answered its page faults. Requests that fill the page cache ignore
that failure. A writeback counts for the holders that have locked its differing bytes, if all of those are locked.

`testMapperBesideKilledHolder` failed on the code without the fix, and passes with it. Its script passes. Cost: none.
