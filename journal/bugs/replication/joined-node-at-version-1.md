# A node that had just joined reported cluster version 1

**Found by** a tester, who once saw a restore right after `init` fail with "version 1". The cause is from reading; that run was not repeated.

**Cause.** A joining node stored its cluster ID before the cluster version. Between the two syncs it answered as a member at version 1, and a
node that joined through it kept that version until a later report.

**Fix.** The version is stored first.

**Test.** `placement.TestJoiningNodeHasTheClusterVersionBeforeItsClusterID`.
