# segments-3: `server drain` fails although the drain ends seconds later

Status: fixed

Found by a tester, a model, on 29ca742, once in about 25 drains. The fix of recorded-52 caused it. Beside a block that had only missing rows, a member that had just copied
its blocks looked stalled until its next sync confirmed them.

**Fix.** The command fails only once the stall has lasted 10 s. `TestDrainOutlastsABriefStall` failed without the fix. In one run of the tester's script, both drains ended without an error.

**Cost.** A real stall is reported 10 s later.

A new tester, a model, reran that script, whose six drains all ended without an error, and saw a real stall still fail.
