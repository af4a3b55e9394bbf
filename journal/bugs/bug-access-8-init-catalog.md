# access-8: `init catalog` overwrites an administrator's key, and concurrent runs lose replicas

Status: fixed

The access tester, a model, linked `admin.toml` to a named administrator's file, and ran eight commands at once.

**Cause.** The command issued a new `admin.toml`, and rewrote `authority.toml` without a lock.

**Fix.** It locks the directory, reads the members again, and only adds the address to `admin.toml`.

**Test.** `TestAddingReplicasConcurrentlyChangesOnlyTheAddresses` failed without the fix. The script passes.

**Cost.** None.
