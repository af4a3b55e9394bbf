# mirror-7: a path near 4,096 bytes stops a step that stages its tree

Status: open

A staged tree has a prefix of about 80 bytes. A first copy above one commit that had a path of 4,096 bytes exits 2 with "path length in bytes is 4105", which names no file.
The same path is mirrored in a step that fits one commit. The workaround is a shorter name at the source.
