# A recovery kept the restored key of a lost record

**Found by** a model developer, from a lead about `logmerge.addEntry`. On real processes, all nodes were killed after a restore, and one record was damaged
on each. After `recover group --fill-lost`, repeating its append with its key returned `duplicate` at the placeholder's offset, and saved nothing.

**Cause.** The recovery filtered the stored keys, but copied a restore step after the copied state with all its keys. The new group applied them.

**Fix.** The copy of a restore step gets the same filter. `add_import_id` was not affected: its keys name one record, and the command is dropped with it.

**Cost.** A recovery encodes each restore step again.

**Test.** `node.TestCloneDropsRestoredKeyOfLostRecord`.
