# An empty learner made a recovery keep no record

**Found by** an independent model tester of recovery fixes, from reading, and then shown on real processes.

**How it showed.** A recovered group lost its voters just after a learner had received its snapshot. Two nodes returned with 11 records from before the
recovery. `recover group` kept the offsets [0, 0). The records were listed as displaced only afterwards, so a preview suggested that all were lost.

**Cause.** Any copy of the successor excluded [the replaced group's](replaced-replica-of-a-lost-successor.md).

**Fix.** If the successor's newest log ends before its own state, a replaced group's log takes its place if it is both newer and longer. The recovery does
not count the partial copy as read, so that copy is compared, and listed as displaced if it may have other records.

**Cost.** The learner's later epoch, cursors and truncation are lost, as they are without a learner.

**Tests.** `placement.TestRecoveryPrefersAReplacedGroupToAShorterPartialCopyOfItsSuccessor` and `control.TestRecoveryFromAReplacedGroupCoversOnlyTheCommonCommittedRecords`.
