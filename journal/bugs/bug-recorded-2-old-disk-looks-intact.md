# recorded-2 (= recorded-78): Without an intact majority, an old disk that looks intact loses commits that no witness stored

Status: open

Collected from the journal by a model.
Recorded in the project's journal and documents. No fix is possible within the other promises, and none was attempted in code.

Let A and B acknowledge a commit that C and the witnesses have not seen, lose power, and return with disks from just before it.
Every surviving byte equals that of a run in which the commit was never sent, and C11 requires that run to start unattended. Only
storing each commit on the witnesses before acknowledging it tells them apart, and then the catalog cannot commit without block
servers (C10). The loss needs a majority of old or lost disks, and is bounded by the witnesses' last record, normally 1 s. The
simulation's injector therefore still avoids that case.
