# library-7: `Clone` with `Force` to an absent path drops the mode and attributes

Status: fixed

The library tester, a model, found it. They were inherited only under the precondition of absence.

Doing this in the catalog would need a feature level. Instead the commit looks the path up and requires that state,
inheriting if it is absence, and repeats the attempt after a conflict. A first version sent `Force` for an existing
path, which lost the attributes to a concurrent deletion. `Force` is sent only if an earlier operation writes the path,
or after 8 lost races in a row.

`TestForcedCloneInheritsAttributesOnlyIfItCreatesTheFile` failed without the fix. The script passes. Cost: a lookup for
each forced clone.
