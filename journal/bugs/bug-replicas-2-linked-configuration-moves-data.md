# replicas-2: An emptied data directory is created again beside the target of a link

Status: fixed

Found by the tester of the catalog's fixes, a model. It was a regression from [operations-9](bug-operations-9-linked-configuration.md), whose first
fix preferred the target when the directory existed at neither location. Only a directory that exists beside the target is now preferred.

`TestRelativeDirectoryStartsAtTheTargetOfALink` was seen to fail before the fix. Both scripts pass. No cost.
