# The merge of a blocked write changed another group's side files

**Found by** an independent model reviewer of the [atomic drop](missing-file-at-link.md) in 6ce8bd6, which caused it.

**How it showed.** After staged files were removed and the leader was killed, a second group stayed without a leader, or stored a reference of the first. The next start then lost the store. A record could also be acknowledged with one copy.

**Cause.** The writes of one link batch got slices of one array, and the merge appended to one of them.

**Fix.** Each slice's capacity is its length.

**Test.** `logstore.TestMergedWritesLeaveTheFilesOfAnotherGroupAlone`.
