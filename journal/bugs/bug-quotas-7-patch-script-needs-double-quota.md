# quotas-7: `apply.sh` needs quota for two copies of the file

Status: open

A tester, a model, found it (M9). A quota refused 6 more bytes in a file of 100,000. After it was raised to 150,000, `apply.sh` failed with `EDQUOT`. fd9302c has it too.

**Cause.** The script changes a temporary copy beside the file, and a clone counts in full.

**Test.** `patch_script_needs_double_quota.sh` showed it in 2 of 2 runs, and its control passes. The tester attempted no fix.

Another tester, a model, ran the script again, and it still shows the bug.
