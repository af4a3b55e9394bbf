# store-7: A member that lacks blocks and has no space is never replaced

Status: fixed

The block layer tester, a model, returned a server with an old, nearly full disk. Blocks kept two copies, and a drain did not end.

**Cause.** Repair replaced only members that were down, lost or colocated, and moves need three complete members.

**Fix.** Repair also replaces a member that has blocks to copy and no free space, if another store has room. The replaced store
keeps its copy as a former member.

**Test.** `TestFullMemberThatLacksBlocksIsReplaced` failed without the fix. The script passes.

**Cost.** One damaged block on a full store can move its whole partition to an emptier store.
