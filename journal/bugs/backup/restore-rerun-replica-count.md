# A rerun of `restore` succeeded without the saved replica count

**Found by** an independent model reviewer of the recovery fixes.

**How it showed.** A restore of a group of 5 failed on three nodes, as documented. After two nodes were added, the rerun succeeded and left 3 replicas.

**Cause.** The first run finished the restore, and a rerun checked only the offsets of a finished one.

**Fix.** A rerun fails if the count is below the saved one. It accepts a higher one, which only an operator can have set.
A first fix raised the count, and so undid an operator's later resize from 5 to 3, as an independent model reviewer of the backup fixes noticed.

**Test.** `backup.TestRestoreResizesAnUnusedGroup`.
