# One timeout for each operation

**Problem.** A timeout belonged to a request. A publish could be shed for 30 s in each of its steps, and because it has a file, its walk, put and commit
then got the 15 minutes of an outage. With [the catalog alone](catalog-alone.md), publishes of an overload succeeded after 85 s. In the first run at full size with blocks, 1% of the publishes took over 78 s **at the target's rate,**
and the slowest 8 minutes. They spent 209 of their 212 s in no call: each new operation that a client held back postponed the resumption of all older ones.

## What the timeout covers

| option | why not, or why |
| --- | --- |
| A context deadline from `Begin` | A transaction may be open for hours, and a deadline during a commit turns a refusal into an unknown outcome |
| A deadline from the first refusal | A transaction that was shed once and then idle would fail at its next refusal |
| The sum of the time in which any request is shed or queued (chosen) | It interrupts no request, and needs no notion of the caller's pauses |

These were decided by reasoning. The sum is a union, so parallel requests count once. A failure that is no refusal keeps its own rule, which is how open files and the mount ride out an outage.
An operation that has moved 8 MiB is exempt, because its failure would discard more than its retries cost.

## Late operations go last

Each step used to start again at the normal priority. The backlog of an overload passed its lookups on spare capacity, and then competed with new operations for commits. An
operation is now late once a first request has taken 500 ms, and all of its further walks and its commit have the priority of a retry. That includes the backlog of an election,
whose refusals would otherwise hold back new operations. Its put still goes first, so that no upload is wasted.

**"Admitted once" holds for each resource, and not for the cluster.** If a walk went first because its lookup had succeeded, every request in the proxy's window would go first, and that queue could shed nothing.
What a shed walk wastes is one lookup.

## The client's own limit

At four times the load the typical read took 8.3 s, of which 7.5 were in no call. Slow operations had lowered each client's limit to 4. A proxy serves the newest request first, so a few
operations wait there for seconds, and those filled the limit. All others then waited in the client, oldest first. A shed operation no longer counts, and one under 1 MiB that uses a proxy no longer lowers the limit. Serving the client's queue newest
first was rejected by reasoning: a program with a fixed number of workers would starve some of them.

## After an outage of the block servers

In a model of one proxy with its 156 clients, an outage of 20 s delayed 12,500 reads. Every third try went directly, in case the proxy was cut off.

| rule | direct gets, refused connections included |
| --- | --- |
| each request decides alone | 33,300 |
| one request a second for each client, until one succeeds | 1,900 |

**A wrong guess:** that two direct successes in a row show a proxy that is cut off. When the servers return, they take 10 ms, and the client then avoided its proxy for a minute: 4,000 to 6,800 direct gets after an outage of 5 s.
The second success now counts only if its try through the proxy began after the first, which gave 1,250.
