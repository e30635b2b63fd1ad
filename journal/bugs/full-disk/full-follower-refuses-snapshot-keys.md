# A full follower refused the keys of a snapshot that its quorum needed

**Found by** an independent model tester of the full-disk fixes.

**How it showed.** An exhausted follower with 61 MiB free missed 1,200 keyed appends and a truncation. After the leader was killed, reads and truncations got 503 (FUL-2, FUL-4).

**Cause.** `admitSnapshot` refused more than 1,024 new keys, without regard to the quorum or the quorum room.

**Fix.** A voter that its quorum needs fetches the keys if they fit the quorum room. Each fetch charges them when it starts, so that concurrent fetches cannot exceed the room.
A failed fetch [gets a refund](interrupted-key-fetch-keeps-charge.md).

**Tests.** `node.TestFullFollowerFetchesSnapshotKeysThatItsQuorumNeeds`, `TestFullFollowerRefusesSnapshotKeysAboveItsQuorumRoom`.
