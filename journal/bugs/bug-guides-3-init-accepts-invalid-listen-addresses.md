# guides-3: `init` accepts an invalid `--metrics-address` or `--listen-address`

Status: fixed

Found by a tester, a model. Promise: LM10. Also on fd9302c.

- Trigger: the address ends in a carriage return, as from a CRLF host list, or its port is above 65535.
- Harm: `init block-server` succeeds. With the carriage return in `metrics_address`, the node exited at its start with `unknown port`.
- Cause: `validateOptionalAddress` only splits the address, and `validateNewNode` checks only `address`.

The tester's script showed it in 3 of 3 runs, and its control passes.

**Fix.** `init` checks the host and port of both addresses. Existing configurations load as before. No cost.
`TestListenAddressesAreValidated` was seen to fail without that, and the script passed.

After this fix, a new tester, a model, saw `init catalog` refuse port 99999 in both flags, and still accept seven valid forms, such as IPv6 with a zone.

A new tester, a model, gave each flag 12 values: wildcards, IPv6 zones and host names passed, and four invalid addresses exited 2.
