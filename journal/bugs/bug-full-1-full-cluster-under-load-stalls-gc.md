# full-1: A full cluster under the peak load stalls its garbage collection

Status: open

Seen in [run 3 at full size](../full-size-with-proxies.md#why-the-stores-filled). About half of the stored bytes were garbage when the stores filled. The cycle that would have freed them did not finish in the remaining 190 s, no publish
succeeded, and reads had a p99 of up to 30 s. No data was lost as far as it was checked. Run 1 ended in a similar state.

**Not attempted.** It was found too late, and has no small reproduction. Clients that wait for space keep asking for writable partitions and keep trying the last stores that accept puts, so they should back off to a rate that
does not grow with their number. A mark should move to another holder when one is slow, instead of waiting for the slowest call of each round. A cycle whose results a power loss has discarded could be repeated at once.
