# segments-4: Two restarted members never become ready beside a faulty third

Status: fixed

Found by a tester, a model, on 29ca742. The fix of fleet-1 caused it. The leader could not reach one of three servers for `repair_delay`, and the other two
restarted. They skipped the first, so neither had compared its replicas with a synced member, and `/readyz` stayed 503 until the link was repaired.

**Fix.** A member that is not synced, and has listed no synced member, lists the faulty peers too. `TestRestartedMembersSyncWithAFaultyPeer` failed without the fix.

**Cost.** In that case each sync may wait for the timeout of a faulty peer that does not answer.
