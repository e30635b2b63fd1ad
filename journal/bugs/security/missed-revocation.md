# A node that missed a revocation accepted the certificate

**Found by** reading the manual's caveat, and shown by an independent model tester. A node was down during `cert revoke`, and returned while
the meta group had no majority. It led a group and let the revoked certificate truncate it, although its peer knew of the revocation.

**Cause.** A member took the list only from the meta leader, although every probe's answer already carried it.

**Fix.** The list only grows, so any member's copy can be merged, and every probe now does that. A node probes every 2 s while its reports
fail. With TLS, a starting node serves only other nodes until it has asked once; a new store tries to join first.

A second tester lost the stores of all three nodes, so that no member had the list. A node with a lost store that reaches no meta leader
within 3 s now reads that store's list before it serves clients. That takes as long as the first step of a recovery, which reuses the result.

**Cost.** With TLS, readiness comes up to 1 s later if a probed node hangs, and up to 4 s if all do. A node that reaches no informed node
cannot know, and serves: groups must restart without the meta group.

**Tests.** `TestStartingNodeLearnsRevocationsWithoutAMetaLeader` and `TestRevocationOutlastsTheLossOfEveryStore`.
