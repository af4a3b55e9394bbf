# repair-5: After a rack's short outage, a running client keeps writing to one rack

Status: fixed

The repair tester, a model, wrote through a mount 30 s after the outage. The file was in one rack.

**Cause.** A client kept its standby routes until a put failed or its lease was renewed.

**Fix.** The catalog marks standby routes, and a put asks for new ones if they are 3 s old. Blocks that still reach them are
moved, by the fix of [repair-4](bug-repair-4-copies-in-one-rack.md).

**Test.** `TestStandbyRoutesAreNotUsedAfterTheOutage` failed without the fix. The script passes.

**Cost.** During a rack's outage, one catalog request every 3 s from each writing client.
