# recorded-92: The race detector omitted the namespace and most of GC and repair

Status: fixed

Collected from the journal by a model. `make test` now runs the namespace, placement policy, GC and repair under the detector, without
the tests that exist for their volume. On c94b695 those five packages passed under it whole, in 15 minutes on 2 cores, and it reported no race.

Still outside it are the simulations, which are single-threaded, and the value types of `internal/model`. The `measurements` files are
benchmarks, not tests. Without root, `make test` lists what it skipped, and `.ci/run` fails.
