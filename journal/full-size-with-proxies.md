# The main job at full size, behind proxies

**The first question,** written before the cluster was started: with proxies and flow control, does `studio` hold 6,000 publishes and 40,000 reads a second from 10,000
clients on 1,200 block servers? Where does the time go, and what fails after a mass start, a killed leader, lost proxies, a cut rack, four times the load and a power loss?
[The catalog alone](catalog-alone.md) answered this for lookups and commits. It had no block traffic, no merges, no marking and eight servers' heartbeats, and the
[baseline](full-size-baseline.md)'s collapse needed those. The costs in doubt grow with proxies times servers and with each host's packet rate, so no smaller cluster shows them:
912 cores, with short phases, for about 13 minutes.
