# operations-3: A new machine with a removed server's name never joins, and nothing says so

Status: fixed

Found by the operations tester, a model. Removal revokes a name, and the status omitted removed servers that hold nothing.
Admitting the machine would also readmit the removed certificate (A11). `status` now warns with `block_server_removed`, and gives the remedy.

`TestRemovedServerIsReportedWhileItRuns` was seen to fail before the fix. The tester's script passes.
Cost: the warning also shows between `server remove` and stopping that server.
