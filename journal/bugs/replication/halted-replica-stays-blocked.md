# A replica that panicked while its write was blocked stayed closed

**Found by** an independent model reviewer of [the block on a missing side file](../storage/missing-file-at-link.md), by reading.

**How it showed.** In the in-process cluster, a follower that was blocked on a missing file got an entry that it could not decode. Once its peers had
truncated the record, it was still halted after 2 minutes. Nothing makes an unchanged binary panic on request, so there is no run on real processes.

**Cause.** The reload after a panic waits for the submitted writes. A closed replica learns no commit index and drops nothing, so only a repair ended the block.

**Fix.** A closed replica drops the blocked entry and all later ones, at its close and in each sweep. It has acknowledged none of them.
A panic may leave the log half changed, so the log keeps a copy of its state as of the last submitted write, and the drop starts from that.
A retirement uses the same drop. No format or frame changes.

**Cost.** One copy of the log's small state record for each write, while an entry with a side file is uncommitted.

**Tests.** `node.TestReplicaThatPanicsWhileBlockedAllowsAFailover`, `node.TestWriteThatBlocksAfterAPanicIsDropped`.

## Two leads of the same review that are no bugs

- **The stored commit index can precede an entry that was stored without its file.** It does after a crash. A majority without this replica holds that entry,
  so its acknowledgement completes none. The replica only declines to campaign until it learns the commit or repairs the file.
  `node.TestCrashThatLosesTheCommitIndexOfAMissingFileLosesNoRecord` crashes all nodes in that state.
- **`Retire` below format 4 writes the tombstone of a deleted group.** Release 9e0eb49 writes the same value in the same cases, so it reads it as its own.
  Once the cluster requires version 4, [no store is told to retire before it has that format](../recovery/replaced-taken-for-deleted.md).
