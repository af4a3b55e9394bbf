# store-21: A new leader reports running block servers as down

Status: fixed

A tester, a model, saw `status` show 2 of 4 servers up right after an election. A fixer, a model, reproduced it in virtual time.

**Cause.** Repair treats a server from which a new leader has not heard as unknown. The status called it down, with `block_server_down`.

**Fix.** `GetStatus` and `ListServers` wait until each server has sent a heartbeat, is recorded as down, or has been silent for 1.5 s of the term.
Metrics do not wait, so a scrape in that time can still count too few servers.

**Cost.** Those calls take up to 1.5 s longer at the start of a term.

**Test.** `TestNewLeaderReportsOnlySilentServersAsDown` fails without the wait.

A tester, a model, paused the leader and one block server 6 times: `status` took about 2 s and reported one server as down, where fd9302c reported 2 to 4; a timeout of 1 s gives images-1.
