# recorded-68: With 10,000 clients, a paused follower and a killed leader failed calls

Status: open

Collected from the journal by a model: A follower paused for 5 s caused 3,526 failures; a leader kill failed 3% of calls (fix untested at scale). O3, C5; many-clients.md:43,75.

No fix was attempted: time ran out.
