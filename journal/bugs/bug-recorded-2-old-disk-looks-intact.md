# recorded-2 (= recorded-78): Without an intact majority, an old disk that looks intact loses commits that no witness stored

Status: open

Collected from the journal by a model.
Recorded in the project's journal and documents. No fix is possible within the other promises, and none was attempted in code.

Let A and B acknowledge a commit that C and the witnesses have not seen, lose power, and return with disks from just before it.
Every surviving byte equals that of a run in which the commit was never sent, and C11 requires that run to start unattended. Only
storing each commit on the witnesses before acknowledging it tells them apart, and then the catalog cannot commit without block
servers (C10). The loss needs a majority of old or lost disks, and is bounded by the witnesses' last record, normally 1 s. The
simulation's injector therefore still avoids that case.

**Considered again for level 3.** A restarted catalog now needs its witnesses (recovery-8), but a running one still commits without them. Storing each round of the log on a
majority of them before the acknowledgement would close the bug. It adds a round trip and an fsync on a busy hard disk to every commit, and stops commits with the block servers. Sending
each round without waiting would shrink the second to that round trip, at up to 500 more fsyncs a second on 15 disks that serve 100 to 200. Neither was built.
