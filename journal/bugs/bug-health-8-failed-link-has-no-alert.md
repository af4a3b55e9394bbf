# health-8 (= repair-3): No alert names a broken link between block servers

Status: fixed

Found by the health and repair testers, both models. Each node pinged three fixed peers, and a single error was ignored.

Nodes now report the addresses that have not answered any call of theirs. The leader has them ping those, and raises
`peer_link_failed` with both names after three failures, if it reaches the peer itself. It is a warning, because overload can
cause it too. Drains still wait for the link: releasing a copy that was not listed would break P12.

`TestAlertNamesBothEndsOfAFailedLink` fails without the fix, and the three scripts pass. Cost: pings only on suspect links.
