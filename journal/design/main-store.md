# The main store: Pebble or a segment log

## Problem

A 256 B write cost about 2,300 disk bytes, and truncated inline bytes stayed on the disk (N3, N4), because Pebble compacts by
the sizes of its levels, which a deletion hardly changes. Both designs were built behind the `logstore` API.

| | Design | Commits |
|---|---|---|
| 1 | Pebble with a compactor driven by dropped bytes, value separation from 200 B, and backpressure on bulk writes | e3da4d8, 5922e6d, dfd071e. It runs at dfd071e with `USE_VALUE_SEPARATION=1`. 0a2403b removes all but the compactor. |
| 2 | A segment log that is the WAL and the home of the entries: [segment-log.md](segment-log.md) | ad00fd4; the default since 6c6f736 |

**Design 2 was chosen.** It writes half the bytes, needs a fifth less CPU for small writes and reads single cold records faster.
It loses on one figure: the cold sequential read of quiet groups is 5.5 times slower.

## Under load

Quiet 32-core machine, 3 nodes, commit e40b6ac, three alternating runs. That commit has neither the backpressure nor bulk admission.

| | Design 1 | Design 2 |
|---|---|---|
| 150,000 writes/s on 20,000 groups: disk bytes per write | 1,944, 1,933, 1,936 | 1,057, 1,055, 1,058 |
| cores per node | 3.82, 3.32, 3.41 | 2.62, 2.73, 2.81 |
| p99, ms | 36, 21, 21 | 22, 21, 22 |
| The same with imports: MiB/s | 699, 585, 530 | 657, 658, 589 (no clear gain) |
| cores per node | 4.98, 4.45, 4.49 | 3.94, 3.86, 3.96 |
| Flood of records: MiB/s | 255, 246, 231 | 487, 426, 410 |
| write amplification | 2.06, 2.03, 2.03 | 1.07, 1.11, 1.04 |
| p99 of small writes, ms | 414, 363, 348 | 89, 139, 103 |

The other loads (TLS, 12 nodes, varied sizes, batches, peak rates) were not run on design 1.

## Logs that are kept

    go test ./internal/logstore -run NONE -bench KeptLog -benchtime 1x -v -kept.records 20000000

One store, 2,000 groups with Zipf(1.1) traffic, one 256 B record in each entry, and the page cache dropped before each read phase.
**20 million records, one run each**, quiet machine, commit 441dbe9.

| | Design 1 | Design 2 |
|---|---|---|
| Fill, records/s | 557,000 | 1,261,000 |
| Bytes written; stored, per record | 638; 309 | 303; 299 |
| Restart; anonymous memory after it | 1.3 s; 124 MiB | 0.8 s; 45 MiB |
| Cold read of one record, one reader: p50; p99 | 0.44; 3.0 ms | 0.16; 0.50 ms |
| The same with 32 readers, reads/s | 7,400 | 19,600 |
| Sequential read, the 4 longest logs, MiB/s | 357 | 315 |
| Sequential read, the quietest 90% of the groups, MiB/s | 180 | 33 |
| Truncation of half of every log: commit | 1.8 s | 0.3 s |
| Time until the space is within the bound; bytes written for it | cut off by the run's timeout | 13 s; 46 MiB |

**100 million records were not measured.** The fill of design 2 had not ended when its 125 s ran out, so its rate over 30 GB is
below 800,000/s. The cause is unknown: the CPU time, 436 s, fits nearly all the records, which points at the disk's sustained rate.

With 8 million records on a shared disk, where only the byte counts are reliable, the truncation of half took 13 s and wrote
157 MiB in design 1, and 13 s and 39 MiB in design 2. The truncation of the rest left 251 and 239 MiB after 9 and 11 s. Design 2
had 41 MiB of memory after that restart, so it hardly grows with the log.

## What was learned about design 1

- Without value separation, the compaction after truncating half of 8 million records had not ended when the run was stopped.
- With 10 as `MaxBlobReferenceDepth`, CockroachDB's value, most compactions would copy the values, because every flush spans all
  groups. 200 was chosen by that reasoning, not by measurement.
- Value separation broke the premise of `TestPowerLossBetweenShorteningAndUnlinkOfATable`, since no large table is rewritten, so
  it stayed behind its switch. The other node tests passed with it. The crash enumeration, the simulation and the
  mutation list were not run with it.
- The backpressure was never measured, and is not needed with entries in segments, so it was removed.
- One manual compaction of everything needs room for a second copy. On a 48 MiB disk that was 44% full it caused `disk_full`
  in most runs. Compacting one key range after another left about one failure in ten, whose cause was not examined. The test
  keeps a fifth of the disk at cluster version 1.

## What stays of design 1

The compactor. Pebble still holds keys, checkpoints, index rows, and the entries from before cluster version 2. Each commit adds
its dropped bytes to a total. Pebble is compacted once that has exceeded 64 MiB and an eighth of the live bytes for 8 s, and at once if space is short.

| Case | Test | Without the fix |
|---|---|---|
| N3 | `node.TestTruncatedBytesDoNotFillTheDisk` | Pebble without the compactor failed 4 of 4 runs at five times the test's rate, and 2 of 10 at its rate. On virtual time compactions never lag, so this is a weak check. |
| N4 | `node.TestTruncatedBytesAreFreedUnderLightTraffic`, `node.TestTruncatedBytesAreFreedAfterARestart` | 81 MB against a limit of 37; 31 against 25 |
| Deleted keys | `logstore.TestPrunedKeysAreFreedUnderLightTraffic` | Fails narrowly |
| Overwritten checkpoints | `node.TestOverwrittenAndDeletedRowsAreFreed` | Passes: it guards against a regression |

## The review of design 2

A reader who had not written it found five faults, which [segment-log.md](segment-log.md) lists. None lost data. The review added
`TestMaintenanceAndRecountsRaceWithCommits` (300 seeds passed with the race detector), `TestErrorAtEveryOperationOnSegments`,
`TestDamagedSegmentNeverGivesOtherData` and the tests of `segments_full_test.go`.
