# An ID for one file puts a moved file of its name in conflict

**Found by** an independent model reviewer of the import fixes. Release 9e0eb49 does the same.

**How it showed.** Of two saved files of one name, one was corrected and got an `id`, and the other was moved. The rerun said that the moved one had changed.

**Cause,** by reading. The file with the ID no longer counts as sharing the name, so the other one is judged by the name's latest record before its fingerprint.

**Fix.** The leader looks for the record of the file's inode, name and bytes before that of its name and copy index. If the name is shared, only a correction of that
record supersedes it. The answer is "another source", so the importer still decides whether the file has moved.

**Tests.** `sidelog.TestImportAddsAnIDBesideAMovedFileOfItsName` and `TestImportModel`.
