# The catalog alone, behind proxies

**The question,** written before the cluster was started: with proxies, credit windows and paced consensus, does the catalog serve
6,000 commits and 40,000 lookups a second from 10,000 clients within the latency limits, through a killed and a paused leader, lost proxies and four times the load?
What saturates first? The [baseline](full-size-baseline.md) failed on each catalog host's packet rate and on round trips between hosts, which processes on one machine
do not have. The smallest cluster that shows them is the baseline's second one, of 160 cores, for about 10 minutes.

**The second question,** written after the first run: the credit windows and the client's hold-off explained that run's misses, in the metrics and in a simulation.
Do the new ones meet the limits on hosts that stall, and what limits the rate at four times the load once the proxies' hosts do not? The same 160 cores are divided into 16 proxies and 16 load hosts.

**The third question,** written after the second run: its tails came from proxies that kept reading from a follower whose applier lagged. Do they go once
reads move to the fastest replica? A lag needs hosts of unequal speed, so the cluster is the same.
