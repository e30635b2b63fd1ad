# A recovery from a replaced group served other records than its successor had acknowledged

**Found by** an independent model tester of recovery fixes, from reading, and then shown on real processes.

**How it showed.** `recover group --before-offset 3` kept 3 of 5 records, and one node stopped before it destroyed its replica. The successor acknowledged
new records at the offsets 3 and 4, and was lost. The next recovery [used that replica](replaced-replica-of-a-lost-successor.md), printed
"kept offsets [0, 5); acknowledged records from offset 5 on may be lost", and served the two dropped records.

**Cause.** Nothing compared the kept range with the part that both groups are known to share.

**Fix.** Records from the replaced log's `intact_offset` on are `unverified_offsets`, or from its `committed_offset` on if a source awaits its comparison.
The command fails without `--accept-unverified` or a `--before-offset` that drops them. Also, if the source is listed as displaced during the copy, the
recovery now counts as covering none of the successor's records.

**Rejected:** to cut the log at `intact_offset`. After `--fill-lost` the later records are the successor's too, and may be their last copy.

**Cost.** The refusal follows the copy; the preview shows it earlier. The range can include records that do not differ.

**Refuted:** that the return of truncated records is a bug. On real processes the successor truncated [0, 3), and the recovery kept and printed [0, 5), with
the original bytes. A truncation after the end of the kept log is a lost command, as in a recovery from any replica that lags.

**Tests.** `placement.TestRecoveryKeepsRecordsFromTheDivergenceOffsetOnlyAsUnverified`, `control.TestSuccessorDivergesFromTheEndOfTheKeptRecordsOnceItTakesWrites`
and `control.TestRecoveryFromAGroupThatWasListedDuringTheCopyCoversNoRecord`.
