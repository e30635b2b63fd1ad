# A displaced group made a whole backup unreadable

**Found by** an independent model tester of the operator's tools.

**How it showed.** While `g` and `g.displaced-2` were both available, `backup` exited with 0. No group of that generation could be restored.

**Cause.** A displaced group's status had its former name, so the manifest listed `g` twice. Only its reader checked the names.

**Fix.** The status has the listed name, and the copy takes the name that the backup opened. The writer runs the reader's check.
The reader repairs such manifests of earlier releases, since the position shows which copy is the displaced one.

A manifest with only the displaced group equals one from before the displacement, so the reader cannot rename that copy. A model developer saw that it kept its former name:
`restore` did not find the displaced name, and the next `backup` called the former one lost. `restore` now also finds a copy by its displaced name. `backup` leaves out
a missing name, as [unconfirmed](backup-unconfirmed-copies.md), once it has that group under its displaced name.

**Tests.** `sidelog.TestGroupWhoseNameWasTakenReturnsUnderAnotherName`, `backup.TestManifestWithTheFormerNameOfADisplacedGroupIsReadButNeverWritten`
and `TestManifestWithOnlyTheFormerNameOfADisplacedGroup`.
