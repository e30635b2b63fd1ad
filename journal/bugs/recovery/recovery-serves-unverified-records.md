# A recovery served records that its group may never have had

**Found by** reading. Both parts then reproduced on real processes.

## An adopted successor

**How it showed.** A recovery dropped offset 1, and a learner of the new group stopped. The group got three other voters, and acknowledged another record at offset 1. After the loss of all other nodes and `recover meta`,
`recover group` offered the former group's record at that offset, without `unverified_offsets`.

**Cause.** A group with fewer than three voters counted as never written. That holds for the catalog that made the recovery, which records the configuration before the third promotion. A recovered catalog adopts any replica's.

**Fix.** An inherited group may always have taken writes. A predecessor from which it may have diverged is only a fallback source, since their terms are not comparable.

**Cost.** If the group took no writes, the operator needs `--accept-unverified` too, and must delete the former group, which is listed as displaced. The two histories leave the same bytes on the learner.

## An unfinished copy

**How it showed.** With the other nodes paused, the survivor answered for the name with the copy's ID, although the catalog never gave it the name.

**Cause.** The node indexed each replica by name, and the higher ID won. Four checks follow the copy, and each can refuse it.

**Fix.** A copy with one member is not indexed by name, so only the ID from the catalog reaches it. The copy also stops at the offset that its preview has verified, so the divergence check no longer refuses one.
That matters because a recovered catalog would adopt it.

**Tests.** `sidelog.TestRecoveryOfAnAdoptedGroupReportsTheRecordsOfItsPredecessorAsUnverified` and `sidelog.TestCopyOfAnUnfinishedRecoveryDoesNotAnswerToTheName`.
