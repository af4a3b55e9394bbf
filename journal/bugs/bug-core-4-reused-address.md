# core-4: A replacement at the address of a stopped server gets no mark results

Status: fixed

The core tester, a model, replaced three servers under new names.

**Cause.** Markers avoided the stopped server's address.

**Fix.** An address is down only if no running server has it.

**Test.** `TestAddressOfAReplacementIsNotDown` failed without the fix. The script passes.

**Cost.** None.
