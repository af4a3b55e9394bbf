# mount-34: A save whose close timed out during its upload got no recovery name

Status: fixed

Found by CI, in `TestBlockServerOutageLosesNoWrite`; diagnosed by the lead developer, a model. It is a regression from
a893c6e, which cancels the commit of a save whose close has timed out.

Usually the upload times out half a second before the close. On a busy machine the close's timeout came first, and canceled
the upload. A resumable writer kept its blocks after a timeout, but dropped them after a cancellation. The save then reached
only the local recovery directory, and never `NAME.recovered-*`.

A resumable writer now keeps its blocks after a cancellation too. The cancellation is recorded for that file alone, so it
does not fail other files' writes as a timeout does.

`TestAbandonedUploadIsStoredUnderRecoveryName` forces that order in virtual time. I saw it fail without the fix, with CI's
"context canceled", and pass with it. Cost: none.

A flush that waited for the background uploads of a larger file had the same mistake. The case with 9 MiB failed until that was
fixed too.
