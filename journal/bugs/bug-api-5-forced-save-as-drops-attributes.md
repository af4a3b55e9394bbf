# api-5: `SaveAs` with `Force` to an absent path drops a clone's mode and extended attributes

Status: fixed

Found by a tester, a model, on d2eca42. The cause comes from reading.

- Script: `forced_save_as_drops_attributes.sh`. Promise: GO11. Also on fd9302c. A variant of library-7.
- Harm: mode 700 becomes 644, and the extended attributes are missing.
- Cause: `changeDestination` (file.go) drops `isClone`.

**Fix.** `SaveAs` keeps `isClone`. Cost: the lookup of every forced clone.

**Test.** `TestCloneSavedWithForceInheritsAttributes` was seen to fail before the fix. The script passes.
