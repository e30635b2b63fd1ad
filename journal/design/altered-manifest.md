# An altered MANIFEST edit

## Problem

`TestRandomFileDamage` failed with seed 311086 in 5 of 15 runs: offsets changed, and acknowledged records were missing. One of the two
stores that held them was lost. The other had one flipped bit in the edit after its MANIFEST's snapshot.

Pebble reports a flip in a record's data, but takes one in its length or type, or zeros, for a torn end. It opened without that flush,
deleted the flush's table and replayed the later WAL on top of the earlier tables. That WAL held the current sync position and
checkpoint, so neither the marker nor a peer saw a rollback. The replica voted with a log that ended 11 entries early.
The first guesses, the election guard and the damaged last frame, were wrong.

## Options

| Option | Result |
|---|---|
| Treat every invalid end as damage | Not built: an ordinary power loss during a flush would lose the store. |
| Require the WAL that the last valid edit names | Wrong alone: the flush in `pebble.Open` names a number that no WAL has. It holds for numbers above the MANIFEST's own. |
| Keep the MANIFEST's synced length in a file name | Not built. It is exact, but adds a rename and a directory sync to every edit, also on a full disk. |
| Before `pebble.Open`, compare the valid edits with the WALs | Chosen. It stores nothing, so it serves every format. |

After an invalid end, the store is lost if only the snapshot is valid, if the named WAL is missing, or if the first WAL to replay starts
after the last valid edit's sequence number. Pebble has then deleted nothing. The seed passes 40 of 40 runs.

## Review

Two losses were not detected at first. Each test failed before its fix.

| Loss | Fix |
|---|---|
| The MANIFEST was cut exactly between two edits. | The three conditions hold for no intact store, so they apply after a valid end too. |
| The first flush after a start was lost, and an earlier compaction's edit already had its last sequence number. | The WAL is compared with the edit that named it, not with the last one. |

No intact store was refused. The test checks a crash image before each disk operation of six starts, with `ENOSPC` at a MANIFEST or a WAL.
Another tears an edit that spans three blocks.

By reading, a loss remains possible in a MANIFEST that a compaction has started, or that Pebble has rotated at 128 MiB. Its snapshot names a WAL
without a sequence number, so the edit after it may hide the loss of the next flush. The synced length would cover that.

## A deadlock in the same batch of seeds

`Node.Close` waited on a `sync.RWMutex` for a read that slept after an I/O error. Virtual time does not advance while a goroutine waits
on a mutex. Close now waits on a `sync.WaitGroup`.
