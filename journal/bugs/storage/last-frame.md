# A damaged last frame lost an acknowledged record (I7, I13)

## How it showed

The project knew it as a limit ([altered-last-frame](../../design/altered-last-frame.md)). An independent model tester of storage showed it on real processes.
A leader and a follower store a record and are killed. The follower's last frame is zeroed, or one bit of its header flips. The follower and
the lagging third voter elect a leader, and the record's offset then returns another record.

## Cause

The only evidence of a frame was in the frames after it, or in a marker and peers' positions that followed up to 200 ms later. So a start
could not tell a torn frame from an acknowledged one. The election guard ended that doubt after 5 s, and zeros caused no doubt at all.

## Fix

A commit syncs its frame, then records the frame's sequence and summary in `db/log-tail`, syncs that, and only then becomes visible or is
acknowledged. Votes and the leader's own entries take the same path. The election guard and the empty frame after a pause are removed.

| Option | Result |
|---|---|
| An empty frame before each acknowledgement | Not built. Zeros to the segment's end, a cut or a deleted segment take both frames, and on a full disk they share a block. |
| Sync the record beside the frame | Not built. A record without its frame would then be an ordinary torn state, unless it held all entries too. |
| The guard without its timeout | Not built. After a power loss a majority could not elect while one voter stays down. |
| A file of fixed size, synced after the frame | Chosen. It needs no free space. |

Records overwrite two slots in turn, and each slot has two copies, 32 KiB apart. A summary above 16 KiB goes into an empty frame, which is then the
one recorded. A flag in each frame's batch says that its writer maintains the file, so a missing file is damage, except before the switch.

The file waits for format 4. Until then every commit ends with the empty frame, which format 3 can read. That covers any damage to the commit's own frame,
but not the loss of both frames (`TestLossOfTheLogsEndIsDetectedInFormat3` is expected to fail). Format 1 commits through Pebble's WAL, and has only the marker.

The same evidence settles two other faults:

- An unreadable block after the last recorded frame hides nothing acknowledged, so the node starts. The error may end, and the hidden frame would then
  collide with the new one of its sequence. That start therefore writes a checkpoint past all segments before it commits.
- A damaged frame whose successor was torn inside the summary lost the store. The summary now comes from the file, or from the next boot's first frame.

A first version created the file with 16 KiB writes. The large folios made each commit dirty 54 KB instead of 12 KB, which an existing test caught.

## What remains undetectable

Let frame A be acknowledged, and let the replay end at T < A. Both copies of one slot then received a sequence of at least A, and slots only rise.

1. If one of those copies is intact, it exceeds T. The start restores the frames or declares the store lost.
2. Otherwise the slot is invalid, and the start needs the other slot's V < T. The invalid slot held the commit after V. That is frame V + 1 <= T, or V + 1 and
   its empty frame, which changes nothing.

A power loss tears only the slot that is being written, whose frames are durable, so it gives case 2 with V < T and never loses a store.

So a loss goes unnoticed only if the frames vanish and both copies return to valid earlier contents. That is a rollback of the disk, byte for byte a state that
it once had, which no local check can reject. Checksums fail with a probability of 2^-64. All this holds from the first commit in format 4.

## Cost

Each commit has two syncs in sequence instead of one, or three with a large summary, and writes at least 8 KiB more. A missing or wholly altered `log-tail` loses the store.
An election after a crash no longer waits 5 s.

With this and the other fixes up to 262191f, the main job's median goodput fell from 674 to 449 MiB/s, and its p99 rose from 22 to 44 ms
(the runs are in `docs/performance.md` of commit a8ff57eb).

## Tests

`TestAlteredLastFrameLosesNoAcknowledgedRecord`, `TestUnreadableLastFrameLosesNoAcknowledgedRecord` and `segmentlog/tail_test.go`. The random damage tests now include
the last frames and require every start to succeed. `last-frame-damage` now runs beside a lagging minority, with the other holders down.
