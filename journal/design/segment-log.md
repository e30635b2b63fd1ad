# The segment log

## Problem

A 256 B write cost about 2,300 disk bytes for three copies: Pebble's WAL, a flush and compactions. Floods had a write
amplification of 2, and truncated bytes stayed until Pebble chose to compact them (N3, N4). A log needs none of an LSM
tree's sorting: its keys arrive in order and leave in order.

Roofline: three copies of a record with its Raft entry (about 320 B) are 960 bytes.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where votes, references and keys commit | In the frame, as the bytes of a Pebble batch. One sync, one commit point (I3). | A second sync for Pebble. |
| Pebble's WAL | Kept, but synced only at a checkpoint. | `DisableWAL`, as first planned. A segment could then be freed only after a flush, which needs room, and which a start on a full disk keeps in memory. The switch from format 1 would also need a reopen. The price is that metadata is written three times. |
| Index | A layer in memory, merged every 128 MiB into rows of up to 256 locations (about 5 bytes each). | Raft Engine's index in memory: 1.6 GB and a full replay for 100 million entries. |
| Merge | Batches of 256 rows, idempotent under replay. | One atomic batch: Pebble publishes in order, so each commit would wait for 20,000 rows. |
| Live bytes of a segment | Changed in the batch that changes the rows, in the background. | At truncation: the committer would read the index. |
| Finding survivors | Scan the victim, then read its groups' rows. | A reverse index doubles the rows. |
| I/O | Through the page cache, padded to 4 KiB, one `fdatasync`. | `O_DIRECT`: tails, offset searches and the scans of victims would all go to the disk. Not measured. |
| Zero fill | Only ahead of small frames in a new file, as for the WAL. Segments are recycled. | Filling whole segments doubles the bytes of every growing log. |
| Padding on a full disk | 64 B instead of 4 KiB. | The start ballast would hold 64 commits on a small disk. |
| Migration | None. Entries of format 1 stay in Pebble until they are dropped, and the switch happens at the first commit after the directory requires version 2. | Copying needs space and a crash protocol. Switching at the first start ends the downgrade. |
| When to rewrite | At once if a segment is 15/16 garbage or space is short; otherwise only garbage that is 8 to 16 s old and above a fifth of the live bytes. | Always at once: it copies entries that the next truncation drops. |

## Measured

Quiet 32-core machine, 3 nodes, commit e40b6ac, three alternating runs. Design 1 is Pebble with value separation and the
compactor, on the same commit, so the store is the only difference. The floods ran before bulk admission existed.

| | Design 1 | Segment log |
|---|---|---|
| 150,000 writes/s on 20,000 groups: disk bytes per write | 1,944, 1,933, 1,936 | 1,057, 1,055, 1,058 |
| cores per node | 3.82, 3.32, 3.41 | 2.62, 2.73, 2.81 |
| p99, ms | 36, 21, 21 | 22, 21, 22 |
| The same with imports: MiB/s | 699, 585, 530 | 657, 658, 589 (no clear gain) |
| cores per node | 4.98, 4.45, 4.49 | 3.94, 3.86, 3.96 |
| p99, ms | 30, 29, 31 | 29, 29, 30 |
| `--flood records`: MiB/s | 255, 246, 231 | 487, 426, 410 |
| write amplification | 2.06, 2.03, 2.03 | 1.07, 1.11, 1.04 |
| p99 of small writes, ms | 414, 363, 348 | 89, 139, 103 |

The windows were 7 to 12 s, which is shorter than the age at which garbage is rewritten. At 20,000 writes/s both stores
write about 3,500 bytes per write, because each sync writes whole pages.

Not measured: disk bytes per write over minutes, with rewrites running, and floods since bulk admission.

With the CLI on real processes, 882 MiB of interleaved 100 kB records were truncated to 95 MiB while 4 records/s were written.
`db/` had 306 MiB after 10 s and 192 MiB after 30 s.

## Checked

3,000 seeds of the replica simulation and 300 of the whole-node simulation; 14 new mutants, and the 10 earlier ones of the
stores; three `chaos` runs with `--max-disk=512MiB` and 341 crashes, without a violation.

## What went wrong

An independent review found five faults in the first version. Each has a test in `internal/logstore`.

- A recount took its entries and its state at different commits while entries were in Pebble.
- On a full disk the maintenance waited for a commit that waited for the space which the maintenance would free.
- A rewrite that did not fit kept its incomplete file.
- One long view pinned every later segment too.
- Paced removals after a large truncation stopped the checkpoints.

Also:

- The zeros ahead of Pebble's WAL took the last free blocks, so a new store could not write its first frame.
- Prefetching within one row left a quiet group's cold reads serial, since it has one short row per checkpoint.
- Pebble's block cache had hidden a read on the Raft worker: the last entry after a restart. Recovery now keeps it.
- `chaos --seed 11 --crashes 200` with `--max-disk=256MiB` ended with one under-replicated group, because one node
  reached that limit. The same run with entries in Pebble ended the same way.

## Costs

- A log that is kept and written at a high rate is never rewritten, so its groups stay interleaved. A cold read of one
  quiet group costs one disk read per entry.
- A commit is serial: copy, write, sync. Overlapping the copy with the write-back, or `O_DIRECT` for large frames, is untried.
- Old entries are checked only when they are read, verified or rewritten. Pebble's compactions read more of them in passing.

## Cases

| Case | Test |
|---|---|
| N3 | `node.TestTruncatedBytesDoNotFillTheDisk`, `segmentlog.TestFloodBesideKeptLogIsWrittenOnce` |
| N4 | `node.TestTruncatedBytesAreFreedUnderLightTraffic`, `segmentlog.TestGarbageIsBoundedWithin30Seconds` |
| Migration | `logstore.TestPowerLossAtEveryOperationOnSegments`, `TestFirstReleaseUpgradesOneNodeAtATimeUnderLoad` |

The mutant `segment-directory-sync` seemed to survive on 4467ed6. The guesses were a ballast's directory sync and changed crash images; both were wrong.
It did not compile, because it removed the file's last use of an import. It now keeps the import, and the unchanged test catches it. The runner names a build failure as such.

## The resulting rules

| Part | Rule |
|---|---|
| Segment | 32 MiB, or 1/64 of a smaller disk or `--max-disk`. Up to four free ones are kept for reuse while the node writes. |
| Frame | Checksummed with a secret seed for its segment and offset, so no stale or user data passes for one. Padded to 4 KiB unless the disk is full. From format 3 on, it repeats all of the previous frame but the contents of its entries. |
| Entry | Has its own checksum, which every read checks. |
| Checkpoint | After four segments, within 8 s of a truncation, and at a clean stop, the locations of new entries move from memory to Pebble, and Pebble's WAL is synced. |
| Removal | A segment goes once a checkpoint has no entry in it, and no running read can reach it. |
| Rewrite | The live entries of the sparsest segments are copied and synced, and then their index. The disk scheduler paces it. |
| Sort | Segments that interleave small entries are rewritten once, after a minute, eight at a time and by group, so that a replay reads little else. |
