# A rerun of `restore` succeeded without the saved replica count

**Found by** an independent model reviewer of the recovery fixes.

**How it showed.** A restore of a group of 5 failed on three nodes, as documented. After two nodes were added, the rerun succeeded and left 3 replicas.

**Cause.** The first run finished the restore, and a rerun checked only the offsets of a finished one.

**Fix.** A rerun raises a count that is below the saved one, or fails. It leaves a higher one, which only an operator can have set.

**Test.** `backup.TestRestoreResizesAnUnusedGroup`.
