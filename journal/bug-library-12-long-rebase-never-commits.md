# library-12: An edit whose rebase takes over 2 s never commits beside another writer

Status: open

The library tester, a model, found it. A turn ended after 2 s, whatever its holder was doing.

The holder extends its turns every 0.5 s, for up to 20 s, which keeps the other writers below their default timeout.
What remains: a rebase of over 20 s still cannot win against a steady writer. It ends with `ErrConflict` after two
rounds, and keeps its data. Longer turns would fail the other writers' requests, and an incremental rebase was not
attempted.

`TestRebaseLongerThanTheTurnTimeoutDoesNotStarve` failed without the fix. The script passes. Cost: a file's other
writers wait for up to 20 s.

**Second look.** A second rebase that only applies the other writer's changes to the first one's tree was designed and not built. It could keep a node of
the intermediate version that the newest one no longer has, which garbage collection would free (R2). A safe form needs a three-way merge of
subtrees in the writer's draft. A mistake there loses data, whereas the present failure is explicit and keeps it.
