# guides-5: The deployment guide's steps for a later block server fail

Status: fixed

Found by a tester, a model. Promise: D1.

The guide says to repeat steps 2 to 4 for that machine. Step 4 ends with `cowstore put nodes.txt /show/nodes.txt`, which then exits 4.

From reading: step 2 also replaces `nodes.txt` by the new machine's line, so the loop under "Restarts and upgrades" afterwards omits every other node.

The tester's script runs only that `put`. It showed the failure in 2 of 2 runs, and its control passes.

**Fix.** The `put` has `--force`, and the guide says how to keep the complete list. No cost. The script passed, and `TestDeploymentGuide`
now repeats the `put`.

A new tester, a model, saw `put --force` create and replace a file, and only read the other steps.
