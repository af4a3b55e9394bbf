# full-1: A full cluster under the peak load stalls its garbage collection

Status: fixed

Seen in [run 3 at full size](../full-size-with-proxies.md#why-the-stores-filled). About half of the stored bytes were garbage when the stores filled. The cycle that would have freed them did not finish in the remaining 190 s, no publish
succeeded, and reads had a p99 of up to 30 s. No data was lost as far as it was checked. Run 1 ended in a similar state.

**Cause and fix.** [full-cluster.md](../full-cluster.md) has five causes, and the test that reproduces each.
