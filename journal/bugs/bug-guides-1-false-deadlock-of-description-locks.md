# guides-1: An open file description lock gets a false `EDEADLK`

Status: open

Found by a tester, a model, who compared docs/locks.md with the promises. Promise: L3. It is a regression from the deadlock detection of recorded-49: fd9302c passes.

- Trigger: on a mount without root, a process that the mount may not trace has two threads that wait for each other's open file description locks. A third thread
  releases them later. The script makes the process non-dumpable. Yama's `ptrace_scope=1` should have the same effect on every process, which was not run.
- Harm: one `F_OFD_SETLKW` fails with `EDEADLK`. On a local disk, both succeed.
- Cause: `isWaitingForDescriptionLock` reads the waiter's system call, and treats an unreadable one as a POSIX lock.

`test/bugs/testdata/guides/description_lock_gets_false_deadlock.sh` showed it in 3 of 3 runs, and its control passes.

A developer, a model, did not reverse the default: a request does not show the kind of lock, so a real cycle of POSIX locks on one file would then hang instead.
