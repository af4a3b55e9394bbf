# Proxies as nodes

**The problem.** Clients and block servers need the list of proxies, an operator needs to add and retire one, and a stolen proxy must not become an administrator.
Nothing here was measured; the options were compared by what they store and what they let fail.

| question | chosen | rejected |
| --- | --- | --- |
| How does a proxy join? | It registers itself under the name in its certificate, as a block server does, and again every 5 s. An unchanged registration logs nothing. That also returns it to a restored catalog | A command `proxy add` is one more step, and a restore would forget the proxy. A list in each client's file cannot change |
| How is one retired? | Its row stays, marked as removed. The names travel with the revocations, so every node refuses the certificate, and the process exits at its next registration | Deleting the row would let the proxy register again |
| Which keys does it hold? | Its own. It has neither the CA key nor the key of lease tokens, because it only passes tokens on | One configuration for all nodes would let a proxy forge leases |
| Who decides that it is down? | Each client, by its own calls. The leader's pings feed only the status | A replicated state would need a log entry for each change, and would hide a proxy that only the leader cannot reach |
| Is a cluster with a dead proxy healthy? | Yes, with the warning `proxy_down` | The upgrade guide waits for health, so a node that costs only time would stop it |
| What if the upgrade is not finalized? | The proxy exits and names the command. systemd starts it again until it succeeds | A proxy that waits looks started, and is not |
