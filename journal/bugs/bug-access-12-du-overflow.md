# access-12: `du` overflows

Status: fixed

The access tester, a model, summed 8,192 clones of 1 PiB.

**Cause.** The sum had 63 bits.

**Fix.** It has arbitrary precision.

**Test.** `TestUsageAbove64Bits` failed without the fix. The script passes.

**Cost.** None.
