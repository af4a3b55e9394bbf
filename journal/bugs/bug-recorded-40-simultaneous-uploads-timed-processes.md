# recorded-40: Simultaneous uploads at 9 GB/s timed out 52 of 396 processes

Status: open

Collected from the journal by a model: Simultaneous uploads at 9 GB/s timed out 52 of 396 processes; not rerun since ec6356b. O11; many-clients.md:100.

**Smaller rerun**, by the block store's developer, a model: 200 simultaneous `put` commands of 8 MiB to three modelled hard disks. With the default timeout, all succeeded within 27 s.
With `--timeout 5s`, 133 were refused as overloaded. That run was too short to exceed the default timeout, and the original size was not repeated. No fix was attempted.

**No script.** The failure is a request that waits for more than the default timeout of 30 s, under a load that saturates the machine. A script may do neither, and a refusal at a shorter timeout is documented (O8).
