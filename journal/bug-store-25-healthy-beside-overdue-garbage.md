# store-25: The status is healthy beside garbage that is past its deadline

Status: open

A fixer, a model, saw seed 1307690 of ab063ef fail with "the status is healthy, but ... server-0 holds garbage block ... past its deadline".
The seed repeats. The oracle reported no loss. `trust-disk` began an era 6 minutes before the oracle noted the garbage; 30 minutes later the
only alert was `backups_disabled`. The cause is not established, no fix was attempted, and there is no script: the seed takes 26 virtual hours.
