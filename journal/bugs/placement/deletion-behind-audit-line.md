# A deletion that waited for its audit line undid a later creation

**Found by** an independent model tester of the fixes for delayed deletions.

**How it showed.** The reader of a node's log stalled. An HTTP `DELETE` without a version waited there, and later removed a group that had been created again, with its records.

**Cause.** The request's arrival time, which gives it its version, was taken after that line.

**Fix.** It is taken before the line, and passed in the context.

**Test.** `server.TestDeletionBehindAStalledLogUndoesNoLaterCreation`.
