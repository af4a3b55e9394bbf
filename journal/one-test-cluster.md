# One in-memory test cluster

## Problem

The tests of the client, block I/O, garbage collection and repair each wired their own subset of services, and two had their
own block handlers. Every new service had to be added to several, and client tests never met a real store.

## Decision

`memorycluster` runs `catalog/server` and `blockserver`. Its map is either the placement service's or a fixed one, which lets a
test name the members of a partition. `clienttest` and `gctest` keep only helpers.

The combiner imports `content`, so that package's internal tests cannot import the catalog. The half without a catalog is
therefore a package, `blocklayer`.

## What failed

- A store cannot delete one block. A sweep would close its transaction, so the helper drops and rebuilds the replica. That
  first tripped the R13 assertion, and then raced with background uploads.
- Pebble's crashable file system copies a whole file at each sync. That took 27 of the first 60 CPU seconds of the block I/O
  tests. Servers that never crash now use the plain one.
- Real stores are slower than maps. On 8 shared cores, at a load of 25 before and 50 after, the tests of `blockio` went from
  7 to 89 s, `content` from 12 to 95 s, and the library from 6 to 57 s. The load model alone makes 250,000 real puts, and each
  Pebble instance has a timer that fires throughout a virtual day.
