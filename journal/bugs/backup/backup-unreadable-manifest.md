# One failed read of a manifest let `backup` and `prune` remove a last copy

**Found by** an independent model tester of the operator's tools, who injected one `EIO`.

**How it showed.** `backup` warned, exited with 0 and added a complete generation without the unselected groups, or with an empty successor. `prune` then removed their only copies.

**Cause.** Every error of the read counted as damage, and damaged manifests are passed over. A restore looked for the latest revocations in the same way.

**Fix.** Only the content can prove damage. A failed read fails the backup, or the restore of the revocations, and the error names the step that removes such a manifest.

**The same mistake for segments** was missed at first, and found by an independent model tester of that fix. A failed read skipped the comparison that detects a rollback.
It now fails the group. If the last segment is damaged, the records before it are compared instead.

**Tests.** `backup.TestUnreadableManifestIsNotTakenForDamaged`, `TestUnreadableSegmentDoesNotSkipTheComparison` and `TestRecordsBeforeADamagedSegmentAreCompared`.
