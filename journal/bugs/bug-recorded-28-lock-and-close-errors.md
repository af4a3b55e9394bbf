# recorded-28: `ESTALE` from a lock beside a reader, and `EIO` from a close after a killed child

Status: open

Collected from the journal by a model.
The documentation recorded both. Each fails clearly and loses nothing.

Two read-only descriptors of one version share the kernel's pages, so a lock cannot move one while the other keeps its
version. A fix needs direct I/O for all readers, and still fails for mappings. We did not build it.

A program that has written nothing, and closes its output after its last child was killed, is a wrapper under [the rule
for kills](bug-mount-2-killed-script.md) until it exits. If a shell closes after it, the mount uses its exit status, and
publishes after status 0 (`testSurvivingJobs`). If its own `close` is the last, that must answer before the status
exists, and gives `EIO`.
