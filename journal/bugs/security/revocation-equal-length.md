# `cert revoke` succeeded while a live node accepted the certificate

**Found by** an independent model tester of the operator's tools.

**How it showed.** After `recover meta`, a node returned with a lost store that held a revocation which the catalog lacked. The next `cert revoke` exited
with 0, and that node kept serving the certificate. The earlier revocation never reached the catalog.

**Cause.** The leader compared lists by length. That is sound only if the catalog includes the node's list, and the node sent its list only in the first report of a session.

**Fix.** A node sends its list until a response shows that the catalog includes it. The leader counts only the entries that the catalog has.

**Cost.** The first response of a session holds the list. Under a meta leader of release 9e0eb49, a node may send its list in every report.

**Test.** `placement.TestRevocationListsOfEqualLengthConverge`.
