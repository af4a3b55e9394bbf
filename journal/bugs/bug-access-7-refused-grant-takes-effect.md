# access-7: `grant`, `quota set`, `user add` and `user revoke` exit 5 and take effect

Status: fixed

The tester of access control, a model, found it. They reported an unanswered request as refused.

They use `CallMutation` and exit 6, as do `lease end`, the changes of a server's state and `catalog backup-schedule`.
`user add` says to revoke a user whose key was not received.

`TestUnansweredAdministrativeChangeHasAnUnknownOutcome` failed without the fix. The script passes. There is no cost.
