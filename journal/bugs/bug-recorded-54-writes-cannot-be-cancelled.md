# recorded-54: Writes to a full catalog disk or a hung backup directory cannot be cancelled

Status: fixed

Recorded in the project's journal and documents. No process can cancel a system call on a hung file system, and waiting for space
is promised (C15). A signal already ended the process after 5 s. But, as the durability tester, a model, saw in the code, such a
write kept a replica that had failed from exiting.

It now exits with the failure after 30 s. `TestFailedReplicaExitsAlthoughAWriteHangs` fails without the timeout. It was not run on
a hung file system. No cost.
