# recorded-20: Block servers that no client reaches leave the status healthy

Status: fixed

Collected from the journal by a model.
Recorded in the project's journal and documents. The leader cannot test clients' links, and does not trust their reports. But
`status` is itself a new client: it now pings the members of eight writable partitions, and is unhealthy unless all three of one
answer. The leader's metric does not include that.

`TestUploadNeedsEveryMemberOfOneRoute` covers the check, and fails if it is disabled. Cost: up to 24 connections for a healthy
status, and an operator's machine must reach the block servers.
