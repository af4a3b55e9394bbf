# recorded-80: The oracle accepts ErrCorrupt after server remove

Status: not a bug

b3ecd09 added that exception after seeds 865 and 5162 failed. The journal later guessed that they had the cause that 7877a31 fixed, and that the exception was
"probably half wrong". A model that wrote neither change tested the guess.

With 7877a31 applied to dc23750, and the oracle that never accepts `ErrCorrupt`, **both seeds still fail**. The guess was wrong.

No system can pass that oracle and keep the documented behaviour. `server remove` declares a stopped server's disks lost (placement.md), and a block whose
copies are all lost must read as corrupt (failures.md). The cluster receives the same messages whether the removed machine was destroyed or will return.

The exception covers only that case. The error must name a block that still has a copy, and every holder must have been removed by the operator and be absent
from the block's route. Any other `ErrCorrupt` fails a seed, and the block must have three copies again at the end. It stays.

That `server remove` does not refuse a stopped server with a last copy is a separate, documented limit.
