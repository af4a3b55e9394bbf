# mount-31: A killed process that is not reaped yet fails the later saves of its children

Status: fixed

Another developer, a model, found it with seeds 15 and 86 of the sequential differential test, at 400 steps. An opener
had closed its descriptor and was killed later. While it was a zombie, each writeback of a child that shared the handle
counted as the opener's, so `close` and `fsync` gave `EIO`. A zombie has no pages left, and `inspectMapper` ignores it.

`testWritebackBesideZombieOpener` failed without the fix, and passes with it, as do both seeds. Cost: none.
