# Review of damage handling against Raft's safety argument

Issue 16, "done when" 3. The reviewer wrote none of the code, and read it as of 19f6c10 and efaba3a instead of its journal entries.
Not reviewed: `recover` (logmerge, salvage), which gives up Raft's guarantees on request. Mixed clusters were judged by reading only.

**Verdict.** The design is sound. The code broke election safety in one place (finding 1) and state machine safety in another (2).
Both are fixed. With the fixes, the argument below holds for the code.

## The argument

Raft's proof needs a durable term and vote, a log whose indexes and terms change only by a leader's append, and a configuration
that is at most one change behind the log when a member campaigns. It needs an entry's contents only to apply and send it.

- **Damage removes only contents.** Term, vote and term starts are in the frame's batch, and indexes in its operations. A replay takes
  them from a body with a valid XXH3, or from a summary with its own. The one-byte correction is only a guess that this XXH3 must confirm.
  A later header proves a frame durable, because a commit follows its predecessor's sync, a failed commit ends all writing, and a start syncs the last frame again.
  A frame that is proved but cannot be restored loses the store.
- **Election safety.** A halted replica votes with its real last index and term. The library believes that it has applied everything, so its
  guard against unapplied membership changes is off; `canCampaign` replaces it, for `KindTimeoutNow` too. A damaged last entry hides the stored
  commit index, so it also forbids a campaign. A placeholder counts as a membership change. `Restart` and the reload after a panic are crashes with durable state.
- **Log matching.** A repair stores a copy only at the same index and term, read from the same commit as the damaged location. It changes only
  rows, under `maintenanceToken`. An overwrite that races with it is in the rows already, where the location no longer matches, or in a layer
  that hides them. The copy is synced before its row, and the row before a segment is freed. A placeholder is neither stored nor sent.
- **Leader completeness.** No damaged entry is dropped but by an overwrite, a committed truncation or a snapshot. A repair's snapshot
  replaces only a prefix whose last index and term the log has. Copies and snapshots carry a commit index, which holds only for terms from
  the source's on. The source reads its term after the entries, and the receiver enters it before storing them.
- **State machine safety.** Apply stops at the first entry that it cannot read. A read from a peer is limited to what both have applied.
- **Mixed clusters.** Entry streams and checkpointed totals wait for cluster version 3, and summaries for format 3. Halting changes no message.

## Findings

Each test failed before its fix.

| | Finding | Fix | Test |
|---|---|---|---|
| 1 | **One of two voters elected itself.** The library adopts a snapshot's configuration in `Step`, the replica only with the next Ready. `resumeApply` in between, from its barrier or the retry timer, applied old membership changes to it. | Drain the Ready first | `TestResumingReplicaAppliesNoMembershipChangeAfterASnapshot` |
| 2 | `replacePrefix` dropped the keys of an unstreamed snapshot, so a keyed append was stored twice. It needs a source whose active version is still 1. | Store them | `TestRepairWithAnUnstreamedSnapshotKeepsItsKeys` |
| 3 | A damaged uncommitted entry with a damaged side file panicked in `canCampaign`. From `Set.Campaign` that stopped the node. | `checkRead`; isolate the call | `TestDamagedUncommittedEntryOfADamagedSideFileHaltsNothing` |
| 4 | The library got one placeholder per read, so the worker waited for a failed read of each unapplied entry: 9.2 s at 100 ms a read, for one group. | Placeholders for the whole range: under 2 s | `TestUnreadableUnappliedEntriesAreNotReadOneByOne` |
| 5 | Pebble takes most flips in its WAL for a torn end. That undid a rewrite's rows, and the next maintenance deleted the intact copies. | Keep unindexed survivors while a missing segment has live bytes | `TestUnindexedSurvivorsStayUntilTheirEntriesAreRepaired` |

A wrong guess: the same flip shortens the segment log silently if no frame is left. I built a file name with the last sequence against it, and
removed it again, because the node's stamp marker already finds that store lost. `TestAlteredWALWithoutAnyFrameLeavesNoShorterLog` pins that.

## The gaps that the author left

| | Gap | Judgement |
|---|---|---|
| a | An altered header before unreadable frames passes for a torn write | Left. It cannot be told from a bad block in the unused tail, which must not stop a start. The stamp marker finds the loss unless it is under 200 ms old, and so does a peer that saw the sync. |
| b | A garbled WAL page before a surviving block | Real, but not in a new database's first WAL, where the first test missed it. Closed: a partly synced block is synced again before the next is written, one more sync per checkpoint at most. `TestStoreSurvivesGarbledWALPageBeforeUnsyncedBlocks` |
| c | No seal, final checkpoint or padding on a full disk | The final checkpoint now uses the reserve, since that window lasted as long as the node was stopped. The rest stays: both would spend the space of truncations (I15), the idle checkpoint follows within about 16 s, and the marker turns a loss into a lost store. |
| d | Repairs wait behind a series of rewrites | Closed: they wait for one. `TestRepairWaitsForOnlyOneRewriteOfASeries` |

## Changed tests

`TestDamagedSegmentNeverGivesOtherData` had become weaker: at a damaged entry it checked nothing else, although the store now lives on. It now
requires that no flip loses the store, and compares every vote, term and other entry. These are as strict as before:

- `TestMissingSegmentIsDamage` and `TestAlteredEntryIsNeitherReadNorCopied` compare all other entries and the last index.
- `TestInvalidFrameBeforeValidOneIsDamage` and `TestLostLastFrameIsDamageIfPebbleHasIt` moved their flip from a value to the batch. `TestReplayWithEveryByteAltered` covers the values.
- `TestOrderOfOperations` turns off timed work, with an unchanged golden trace.
- The repair changed only a message text in two health tests, and made its own `TestUnreadableSegmentOfManyGroupsIsRepaired` stricter.

## Left open

By reading, without tests. None affects Raft's safety.

- No tool reads the survivors of finding 5 in a live store.
- One goroutine repairs all groups, and an overdue halted group asks every known store. Thousands of groups without any intact copy, in a large cluster with stalled stores, delay other repairs. Reads do not wait for them.
- A damaged frame whose successor was torn inside its summary loses the store, even if the next boot wrote a valid summary.
