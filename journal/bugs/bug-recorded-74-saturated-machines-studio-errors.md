# recorded-74: On saturated machines, `studio` had errors

Status: open

Collected from the journal by a model: On saturated VMs, `studio` had 38 errors, and requests failed during repair. P4; read-path.md:52, sync-and-release.md:68.

No fix was attempted: time ran out.

**No script.** The trigger is a saturated machine, which would disturb the tests that share it, and the errors' cause is unknown.
