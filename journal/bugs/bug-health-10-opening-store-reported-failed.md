# health-10: Prometheus tells the operator to replace a disk that is rebuilding its index

Status: fixed

Found by the health tester, a model. `cowstore_store_online` was 0 for a store that is opening. It is now absent until the store
works or has failed. `TestOpeningStoreIsNotReportedOffline` fails without the fix, and the tester's script passes.
