# When to give up on a slow block server

A put needs all three members of a partition, so one paused server out of six stalls half of all puts until the client
rewrites the batch elsewhere. A rewrite costs three more writes, and on a saturated cluster every server looks slow.

The figures come from `internal/blockio/load_model_test.go`: the production client on a virtual clock, against six
modelled servers whose disks are FIFO queues with exponential service times (2 ms a put, 0.5 ms a get). They compare
policies; they are not measurements of hardware.

## The straggler delay

128 closed-loop clients, 12,800 puts, no fault. Every rewrite is waste. One run for each rejected policy.

| policy | rewrites | time for all | put p99 |
| --- | --- | --- | --- |
| 20 ms, once one member has answered | 25,501 | 39.6 s | 401 ms |
| the same, with a token bucket (burst 4, then 1 in 50) | 788 | 15.2 s | 329 ms |
| at least 3 times the slowest member that answered, no bucket | 2,215 | 16.3 s | 191 ms |
| that, at least twice the recent p95, and the bucket (chosen) | 2 to 27 | 14.3 to 14.5 s | 148 to 189 ms |

Comparing members with each other is not enough, because queue lengths differ between healthy servers. History alone
would lag behind a sudden rise in load, so both apply. Nothing is abandoned before the first answer, since the client's
own link may be what is slow, or if no partition without the straggler exists. The delay doubles with each rewrite of a
batch. The abandoned try is cancelled instead of raced, which keeps one owner for the buffers.

Gets are hedged at the recent p95. With that rule alone, the saturated run hedged up to 1,254 of 12,800 gets. A token
bucket (burst 4, then 1 in 20) brought that to between 780 and 896.

## Remembering a bad server

Without memory, each put that picks a paused server pays the delay: p99 went from 22 ms to 65 ms. With a penalty timer
alone, a real request would pay it again whenever the timer ended. So a server stays avoided until it answers a
background ping. A ping cannot see a slow or full disk, so each store also has a penalty, separately for gets and puts,
which grows from 100 ms to 30 s. Avoidance is only a preference and never fails a request.

16 clients, 20 ms between operations, 12,800 puts and gets after the fault; no request failed:

| one server | put p99, healthy → faulty | get p99, healthy → faulty |
| --- | --- | --- |
| killed | 22 → 28 ms | 13 → 17 ms |
| paused | 22 → 27 ms | 13 → 17 ms |
| 500 ms added to every request | 24 → 27 ms | 14 → 17 ms |
| 300 ms added to disk requests only | 22 → 31 ms | 13 → 18 ms |

Each client learns by itself. One that publishes only a few times pays the delay once, unless the catalog has already
stopped offering that server's partitions.

## A bug that the model found

The first run missed the target for a paused server (47 ms), and recovered servers were never used again. The health
table treated a zero time as "in the past", but a scheduler's clock has an arbitrary origin and was negative in the
test, so no probe was ever due. Times are now always initialized from the clock.

## "Not found"

One replica's "not found" never ends a get. Waiting for the whole timeout, though, would make a mark spend 30 s on each
lost node. A get fails early only when every member and former member has denied it three times, and the route was read
from the catalog after the get began. The error is `Corrupt`, so that no caller mistakes it for a missing path.
