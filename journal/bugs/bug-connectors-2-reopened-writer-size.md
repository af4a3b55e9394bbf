# connectors-2: Through Samba, a reader gets NUL bytes or an early end of file during a save

Status: open

The connectors tester, a model, read a file while another workstation saved it through the same gateway. Samba opens
through `O_PATH` and `/proc/self/fd`, so both share one inode of the kernel. The writer sets its size, which bounds
every read from the page cache.

Direct I/O ignores that size, but is chosen at the open, and for all readers it would end the use of the page cache. A
reader gets it if its thread has not just looked the file up, or if its process has an `O_PATH` descriptor of it.

Examining all descriptors made 1,000 opens of one process take 23 s instead of 2 s on a loaded 8-core VM. Stopping after 64
missed the descriptor in one run of the test. A thread with more descriptors instead keeps a complete search's result
for 20 times its duration.

The race remains for a program on the gateway that has opened the file by its name, and before Linux 6.6, where a
descriptor with direct I/O cannot be mapped. We tried to refuse the writer beside such a reader. That failed the Samba
test, which requires that save to succeed.

`testReaderBesideReopenedWriter` failed on the code without the fix, and passes with it. Its script passes. Cost: each
read-only `open` examines the descriptors of its process, and Samba's reads bypass the page cache.

We also tried direct I/O for every reader. The script of the remaining race then passed, but a reader with a mapping got SIGBUS after the writer's truncation, because page faults use the shared size.
It fixes too little for the loss of the page cache, so we discarded it.
