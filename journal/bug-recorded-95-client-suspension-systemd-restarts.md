# recorded-95: Client suspension, systemd restarts and sweeping past an offline store are untested

Status: open

Collected from the journal by a model: Client suspension, sweeping past an offline store, systemd restarts and sandboxing, a full audit ring. client-session.md:31, assumptions-review.md:42,47, monitoring.md:20.

No fix was attempted: time ran out.
