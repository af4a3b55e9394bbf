# operations-4: A restore from another backup, deployed as documented, leaves no replica able to start

Status: fixed

Found by the operations tester, a model. The guide's `tar -x` merged the new directory into the former one, which destroyed both.
The guide's command now fails, and changes nothing, if the machine has that directory. The restore's steps say to move it away.

`TestDeploymentGuide` repeats that command over running replicas, and was seen to fail with the former one.
The tester's script contains a copy of the former command, so it cannot pass unchanged; its control, which follows the new steps, passes. No cost.
