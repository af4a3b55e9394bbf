# mount-36: A job that kills a step and exits at once can lose its name

Status: fixed

Found by the lead, a model, when `TestKilledProducers` failed in a full test run: `exec > file; monitor & ...; kill $!` ended
normally, and its output went to a recovery name.

An exiting process shows no descriptors before it has sent their FLUSH. The killed step's FLUSH therefore found no holder, counted
as the last, and diverted the draft 27 ms before the shell's arrived. The last close now waits, for at most 5 s, while a
supervisor of a killed producer is exiting with an ordinary status. Saves without a kill pay nothing.

`TestKilledProducers/a killed step waits for its exiting supervisor` delays that FLUSH behind one to a stopped mount. Its case failed
three times of three without the fix. A supervisor's explicit `close` can lose the same race, but then returns `EIO`.
