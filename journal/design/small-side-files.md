# Small side files

## Problem

With files of 256 KiB to 2 MiB and two consumers, the device served 13,600 writes and 600 discards per second, and read
713 MiB/s, for 400 MiB/s of goodput ([one-scheduler](one-scheduler.md)). That is over ten writes per stored file.

## Requests per file

One store on ext4 without a journal, mounted with `discard`. It stages four files at a time, links them, reads each once, and
releases the oldest 40 of 80. `perf record -e block:block_bio_queue` counted 400 files after 1,000, one run each.

| After | Data writes | Metadata writes | Reads | Discards | Flushes | Extents |
|---|---|---|---|---|---|---|
| Before | 6.9 | 2.9 | 6.0 | 1.16 | 1.25 | 5.7 |
| Page cache up to 4 MiB (3792d56) | 5.9 | 2.9 | 0 | 1.14 | 1.25 | 5.6 |
| Small spares never grow (fbed6ae) | 1.6 | 3.1 | not run | 0.81 | 1.25 | 1.0 |

**The main cost was fragmentation, which none of the guesses named.** An upload took the spare of the nearest size. Half of
the uploads extended it, each time by a new extent, and the others also freed and allocated the last block. On six running
nodes a file had 2.9 extents after a few seconds. A small upload now takes only a spare that is at least as large, and
shortens it to the exact size. Spares shrink over time, so 2% of the uploads create a file, and 3% of the bytes are discarded.

**The page cache** saves the separate write of the partial last block, and the consumers' reads. Each chunk is still written
back under its permit. For 30 s a read first tries `RWF_NOWAIT` without a permit; the scrub always reads the device.
Without readers, the store's CPU time per file was 2.0 ms before, 2.3 with the cache and 2.2 with both, on a loaded machine.

**The truncation of a spare** waits for a discard, and did so under the permit that admits one create at a time (213bf38).

## On six nodes

Single runs on a machine with other load, with windows of 6 to 8 s, so they show a direction only. One binary carried
256 MiB/s at a p99 of 17 ms with the three changes switched off, and 298 at 22 ms with them. Device reads fell from 519 MiB/s to 0.
A later run with them carried 422 MiB/s at 19 ms. In the pair, the disk's bound held traffic back all the time on every node,
`received_chunks` for under half of it, and the admission of uploads did not show.

In the later run one node made 571 file syncs, 457 directory syncs and 912 syncs of the main store in 3 s. The first two wrote
4.8 metadata blocks per file, against 1.7 data writes of over 64 KiB. **So metadata is what remains**, and a directory sync serves hardly more
than one file. A minimum interval between directory syncs is untried; it would delay the small writes of importing groups.

## Not taken

| Idea | Reason |
|---|---|
| One sync for many staged files | `syncfs` also waits for every other program's dirty pages, and reports their errors. The kernel already merges concurrent flushes: 1,190 per second served about 1,070 files, the directories and six logs. |
| Large files through the page cache while the node has consumers (not merged) | `--mixed --nodes 6` gave 378, 232 and 353 MiB/s with it, and 316, 308 and 458 without. |
| One directory sync per batch, off the committer | Already so. |
| No `fallocate` for small files | A reused file has its blocks, and a new one needs the same allocation later. |
| A padded direct write, then a truncation | The truncation reads and rewrites the last block. |
| Refusing large spares of a distant size, so that more accumulate | In a model of 23 files/s of 8 to 64 MiB, 4.8% of the bytes are newly allocated with the nearest spare, 6.8% with a tolerance of 1/8 and 11% with 1/16. |
| Removing the scrub's rate limit | Its class only divides a busy disk. An idle node would read its whole store every 30 s. |

The crash enumeration's files are tiny, so `Config.MaxCachedBytes` keeps them on the direct path, and one more scenario covers both paths.
