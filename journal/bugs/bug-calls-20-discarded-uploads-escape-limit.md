# calls-20: Uploads that a committed transaction has discarded escape the limit on uncommitted bytes

Status: open

A reviewer, a model, suspected it, and the clients' developer, a model, reproduced it. With a quota of 1 MiB and garbage collection paused, a user who called `File.Discard`
before each commit took 56 of 64 MiB; with aborts, the limit applied at 28 (A14). Nothing is lost, and no version references those blocks.

**Cause.** A block server counts by transaction, and learns only whether it has committed. docs/access.md says so.

**Fix.** None was coded. An ID for each file would let the library abandon a discarded one, but a merge request cannot close further IDs, and released clients would still
escape. Only a mark can tell the server which blocks a commit has kept.

**Test.** `test/bugs/testdata/access/discarded_uploads_escape_limit.sh`

**Considered again, and not coded.** A server could count what a committed transaction has stored beyond the sizes of the files that it wrote. The catalog drops a commit's result once the client has it, so that
needs a new row for each commit, on the main job's path. Each server also sees only its share of the upload, so the bound would bind only in small clusters.
