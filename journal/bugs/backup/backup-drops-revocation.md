# `restore` omitted a revocation that the cluster had lost

**Found by** an independent model tester of the operator's tools.

**How it showed.** A backup saved a revocation, `recover meta` lost it, and another backup ran. After a restore of the first generation, the revoked certificate read the records.

**Cause.** A restore took only the latest generation's list, and a backup saved only the cluster's. Both assumed that this list never shrinks.

**Fix.** A backup adds the previous generation's list, and a restore that of the selected generation.

**Test.** `sidelog.TestBackupKeepsARevocationThatTheClusterHasLost`.
