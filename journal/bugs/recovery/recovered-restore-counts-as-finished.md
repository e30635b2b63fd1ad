# A recovered group could keep the mark of a finished restore

**Found by** an independent model reviewer of the recovery fixes, by reading.

**How it showed.** In a test, the recovered group had `restore.finished`, which vouches for every restored record, although a recovery may lose some.

**Cause.** The recovery cleared the mark in the copied state, but not in a later entry, which the new group applied.

**Fix.** The copy of that entry clears the mark too.

**Test.** `node.TestCloneForgetsARestoreThatFinishedAfterItsState`.
