# recorded-60: An isolated client's lease can expire after 10 minutes, not 15

Status: not a bug

A model collected it from the journal.

`lease_ttl` counts from the last renewal, which is the client's last contact about its lease and may be 5 minutes before
the isolation. No clock or outage shortens it (G3), and the client gets `ErrLeaseExpired`. Nothing was changed.
