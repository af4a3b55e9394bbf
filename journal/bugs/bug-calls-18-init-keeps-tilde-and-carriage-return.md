# calls-18: `init` keeps a `~` or a carriage return in a store's path

Status: fixed

A reviewer, a model, suspected it, and the clients' developer, a model, confirmed that `init block-server` accepted such values. `--store=~/disk` names a directory
beside `node.toml`, and a path from a CRLF file one beside the mount point, so neither is on the intended disk. A carriage return in `--machine` or `--rack` makes a second failure domain.

**Cause.** The values were not validated.

**Fix.** `--store` and `--dir` refuse a leading `~`; expanding it would use the home directory of the wrong machine. They, `--machine` and `--rack` refuse surrounding whitespace
and a byte order mark. Existing configurations load unchanged, because their data is at those paths.

**Test.** `TestInitRefusesAnUnexpandedTildeAndSurroundingWhitespace` was seen to fail without the fix.

**Cost.** A directory that is really named `~` must be written `./~`.

A new tester, a model, saw `init block-server` refuse a tilde, a space and a carriage return in `--store`, a carriage return in `--machine` and a byte order mark in
`--rack`, and accept `./~`.
