# recorded-35: 2,000 clients that start at once are not all served within a minute; 9,000 collapsed 120 servers in v0.2.0

Status: open

Collected from the journal by a model: 9,000 new clients on 120 servers: handshakes and retries leave 12 of 600 publishes/s and stall GC, without recovery. O7, E32; full-size-run.md:51. [limit added after a failure] Probably = load-1

[load-1](bug-load-1-restart-under-load-collapses.md) has the runs of a cold start, which still miss their target.
