# operations-11: A running mount loads another cluster's certificate, and loses its access

Status: fixed

Found by the operations tester, a model. The reload compared only `name`. It now compares `cluster_id` too.

`TestCertificateOfAnotherClusterIsNotLoaded` was seen to fail with the fix reverted. The tester's script passes. No cost.
