# An ID for one file puts a moved file of its name in conflict

**Found by** an independent model reviewer of the import fixes. Release 9e0eb49 does the same.

**How it showed.** Of two saved files of one name, one was corrected and got an `id`, and the other was moved. The rerun said that the moved one had changed.

**Cause,** by reading. The file with the ID no longer counts as sharing the name, so the other one is judged by the name's latest record before its fingerprint.

**Open.** In d989145 the leader preferred the record of the file's inode, which passed the test. That commit
[was reverted](bug-import-renamed-and-replaced.md), and this part has not been tested alone.

**Test.** `sidelog.TestImportAddsAnIDBesideAMovedFileOfItsName`, which is expected to fail.
