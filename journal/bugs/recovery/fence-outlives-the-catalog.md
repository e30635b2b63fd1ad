# A recovery's fence kept a returned group from repairing

**Found by** an independent model tester of the operator's tools.

**How it showed.** A group was recovered from a lost store, and its other voters returned after a second `recover meta`. Its learner on the survivor never caught up.

**Cause.** The fence of a deleted group stayed until a restart, but a later catalog can list that group again if no store has its tombstone.

**Fix.** A fenced store without a tombstone asks each later generation again. To unfence at once would let a member vote before its retirement.

**Tests.** `sidelog.TestFenceEndsWhenALaterCatalogListsTheGroup`.
