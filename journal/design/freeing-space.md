# Freeing space without free space (I15), and leaving stalled sources

## Rewrites on a full disk (Q3)

A victim had to fit 3/4 of the available bytes, or an eighth of a segment. Above the cap or at zero free bytes, no
segment that two groups share did.

| Option | Result |
|---|---|
| Let rewrites use the existing ballast | It is half a segment on large disks, and the first ENOSPC releases it whole, to the program that filled the disk. |
| Punch holes | Not tried: it frees only whole blocks, and breaks the frames' checksums. |
| **A ballast of 1.25 segments, released in 32 steps; rewrites may exceed the cap** | It grows back from the first freed bytes. It is never larger than twice the main store, so small stores pay little. |

Three processes on tmpfs volumes of 192 MiB, four groups. Each round fills the volume; rounds 2 and 3 also kill the
nodes twice and take the ordinary ballast's space. Seconds until an append succeeds:

| Round | e5d310c | Now |
|---|---|---|
| Delete a group | 4 | 2 |
| Truncate the next | Not within 30, with 0 bytes free | 3 |
| Delete the third | | 3 |

What the property test found, and my wrong guesses:

- With the ballast alone, 2 of 18 seeds hung in a write stall of Pebble. A flush or compaction that met ENOSPC paused
  *before* it returned, so its incomplete table held the free blocks nearly all the time. The pause now precedes the next
  attempt, and a flush that stalls Pebble may use the ballast. I made both changes together; 18 of 18 passed.
- The first version of the test passed on e5d310c. With randomly chosen groups some segment is sparse by chance, and
  its space starts a cascade. Groups now take turns, and only a third of the bytes is freed.
- Then 4 of 90 seeds hung in a write stall, some with every ballast spent. I blamed a flood that outruns the poll of the file system,
  and made heavy writes poll early; that change was not measured alone. The logs showed that all four followed a restart, which applies up to
  256 entries per group again and wrote all their keys again. A start now skips the stored ones. With both changes, 90 of 90 passed.
- The keys of deleted groups were never freed if they shared tables with live ones, since no write knows their size. The compactor
  now also reads Pebble's estimate for range deletions: 4.8 MB of tables stayed before, less than half after.
- Lending the ballasts to the compactor changed no test, and a compaction that fails each second would hand them to the
  filling program. Removed. So a compaction still needs room of its own: at zero free bytes, a cluster of version 1
  did not free a group whose entries were in Pebble.
- The new ballast syncs the data directory, which made `TestRestoreOfCopyOfIdleNodeIsDetectedAfterOneWrite` fail. It had
  passed only because the marker's earlier renames were unsynced too. The rename before the first write after a pause is now synced.

## A full follower (Q4)

I expected to change the limit on fetched keys. The cause was earlier: the heartbeat's truncation named an index beyond
the follower's log, and was ignored whole. It is now cut to the applied index. Unapplied entries go only with the snapshot,
so their bytes raise the limit.

## Victims (P3, N11, N12)

| Change | Before | After |
|---|---|---|
| A failed victim goes last and alone, with a delay | No other segment was freed | All others are |
| Checkpoints run beside the copy and its sync | 12.7 MB to replay, and growing | At most 2 MiB (four segments) |
| While only imports are refused and entries are being dropped, segments over 3/4 live wait, except one each round | Writes amplified 5.1 times | 3.2 times |
| Only the copy of the list holds the commit mutex, not the sort | | Not measured |

## The flaky `TestTruncatedBytesDoNotFillTheDisk`

It did not fail in 241 runs here, but samples of Pebble's metrics confirmed the guess: 37 MiB "used" of 48, of which 10
were live and 23 were obsolete tables about to be unlinked. Imports stop at 33. A compaction's second copy no longer counts.

## A second fsync (P5a)

A start on a full disk keeps the previous WALs, so it writes them again before the sync. The MANIFEST had the same fault.

## Stalled sources (Q5)

Restarting a snapshot fetch at a new term would not help when the leader's reads stall, since it goes on leading. Any member's state
will do, so a fetch tries them all, leaves a silent one after 2 s, and later fetches avoid that one for 30 s. The last attempt keeps
the 10 s timeout, so a slow sole source still serves. In virtual time:

| Stall | e5d310c | Now |
|---|---|---|
| Leader's syncs, 1 and 20 groups | 10 s, 50 s (real processes too) | 2.1 s, 2.1 s (real processes: 2.2 s, 2.3 s) |
| Leader's reads, 1 and 20 groups | Not within 120 s | 2.1 s, 2.1 s |
| Source's reads, 12 payload fetches | 31 s | Under 4 s |

## Review

By reading, and not measured: a fetch supersedes an upload that completes no whole chunk in 2 s. Among 200 uploads on a link below 0.8 Gbit/s that is a healthy one, whose
bytes are then sent again. A fetch's own 2 s cover only its setup and each chunk's header. The two changed tests are stricter than before: 4 s instead of 10 s, and no pause while a failed table holds its blocks.

## The resulting limits

Freeing a shared segment starts with a copy of its live entries (I15). That copy may exceed `--max-disk`. At zero free bytes it
takes its room from `ballast.rewrite`, 1.25 segments, which then grows back. Pebble's compactions have no ballast: at zero free bytes,
the keys of a deleted group and entries of format 1 may stay until a segment or a side file has been freed.

| Free space | Dropped bytes that may stay, as a share of the live ones |
|---|---|
| `imports-refused` | 1/16. While truncations continue, the part below 1/5 is freed slowly if it is spread thin. |
| From halfway to `writes-refused` | 1/64, and up to 1/32 of each segment |

A start must flush Pebble's WALs. If the disk may lack room for that, the node keeps new tables in memory, and the WALs and former
tables on disk, until truncation has made room. That takes at most 128 MiB of memory more than the WALs' size.
