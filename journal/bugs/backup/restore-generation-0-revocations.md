# `restore --generation 0` skipped the revocations

**Found by** an independent model reviewer of the backup fixes, from reading.

**How it showed.** A directory held a backup of format 1 and a later generation with a revocation. After a restore of generation 0
into a new cluster, the revoked certificate could read the restored groups.

**Cause.** The restore of the settings returned at once for format 1, although revocations come from the latest generation that has any settings.

**Fix.** Format 1 skips only the warnings about missing settings.

**Test.** `sidelog.TestFullRestoreBringsBackRevocationsAndDefaultRetention`.
