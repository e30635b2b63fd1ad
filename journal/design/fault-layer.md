# The fault layer and the log store's crash tests

## Problem

The storage promises concern what a disk holds after power loss. `kill -9` keeps the page cache, so it tests none of
them. Pebble's `CrashClone` works only in memory and never keeps an unsynced unlink, so it cannot produce the central
failure: the unlink of a side file survives and the batch that dropped its reference does not. The layer must also sit
under a real node at import speed, and `fsck` must see nothing of it in the side directory.

## Options

Only the last of each group was built; the others were rejected by reasoning, without measurements.

| Question | Option | Verdict |
|---|---|---|
| Where unsynced data lives | In memory until a sync | 200 uploads of 32 MiB are 6 GiB, and `kill -9` would become a power loss |
| | A second, durable copy of the tree | Doubles the writes, and leaves files behind after `kill -9` |
| | **Write through, keep an undo log** | Appends need one number per file; only overwritten blocks (recycled WALs) are copied |
| How an unlink is undone | Move the file to a trash directory | Survives `kill -9` and must be cleaned up |
| | **Keep a descriptor open, copy it back** | The kernel frees it when the process dies |
| How crash points are enumerated | Rerun the workload once per point | Quadratic; Pebble's background work shifts the numbering, and it treats the I/O errors as fatal |
| | **Build images before each operation of one run** | The store never sees an error; equal images are checked once |

Descriptors hold disk space, so at most 256 files or 256 MiB stay restorable. Older unlinks become durable, which
background writeback would also cause. A base with less than 256 MiB free retains nothing.

A fair coin per block almost never keeps or drops all of a large file, and those are the states that real disks leave
most often. Each image therefore draws a keep probability from {0, 0.2, 0.5, 0.8, 1} for the directory changes and for
each file. A failed sync loses bytes, not pages. Linux would save the earlier bytes of a page that is written again, which
would hide a retried sync behind the next small WAL record.

`BenchmarkImport` (one writer, 32 MiB files with write, sync and unlink; shared 32-core VM; three runs each, not
alternated): 1,192-1,239 MB/s without the layer, 1,313-1,444 MB/s with it, and under 3 KB allocated per file. The layer is
probably faster only because the final `close`, which frees the blocks, happens in the background.

## What it found

**Pebble can lose the whole database in a crash during `Open`.** I assumed that Pebble was safe under this model, and the
first test agreed: 381 images, none bad. With 50 times as many images, `Open` failed with "could not open manifest
file". Pebble v2.1.7 creates a MANIFEST, creates the marker that names it, unlinks the old marker, and then syncs the
directory once. If directory operations persist in any order, a marker can survive without its MANIFEST, and the unlink
can survive without the new marker. Every `Open` takes these steps, so a power loss just after all nodes restart could hit
several replicas at once. A journaling file system orders them; POSIX does not promise it.

`orderedMarkerFS` in the log store syncs the directory before and after a marker is created. Without it 5 of 448 images
taken at directory syncs failed; with it 0 of 13,840 at all operations. Weakening the model to ordered directory
operations would also have passed, and would have hidden such mistakes in our own code.

**A short key made the log store panic**, and a reference with the wrong number of checksums was not reported as damage.
The first came from the seed inputs of `FuzzStoredRecord`, the second from reading the code for it.

The write protocol itself had no failure: 2,166 distinct images at 346 crash points of 12 scenarios (`-crash-images 40`),
and 600 random histories against the model (`-model-seeds 600`).

## Can the checks fail?

Each mutation was applied with `go test -overlay` and run against `TestPowerLossAtEveryOperation`.

| Mutation | Failing scenarios of 12 |
|---|---|
| No sync of the staged file | 12 |
| No directory sync in `Link` | 12 |
| No WAL sync | 12 |
| Files released before the batch commits | 5 |
| No orphan scan | 12 |
| Overwrite keeps the old side bytes in the size | 6 |
| No `orderedMarkerFS` | 2 |

## Spare files were invisible to it

Spares and stepwise freeing (0dbeb5a, d61508b) need a link count and `ftruncate`. In memory the layer had neither, so
the side store silently fell back to create and unlink: no crash-point enumeration and no simulation had ever
overwritten or shortened a side file. On real files, as under `sidelog chaos`, only a spare that needed no shortening
was reused. The same fallback hid `fallocate`, and the separate write of a partial last block.

Writable files now offer those three calls as methods, and `Stat` gives a link count.
`TestPowerLossAtEveryOperationOnSpares` enumerates five scenarios and requires the exact number of reused and shortened
files, so a silent fallback fails it. The whole-node simulation requires reuse too (61 files in its default 24 seeds).
Two new mutants, without the link count check and without the shortening, are caught. A first version also allocated
the ballast this way, as a sparse file, and a restart on a full tmpfs then hung; the ballast keeps its small written form.

With `-crash-images 40`, all 17 scenarios pass: 12,504 distinct images at 747 crash points.

Reading the four late speed changes found one defect, and no way to lose or alter data:

| Question | Finding |
|---|---|
| The overwrite is durable and the rename is not | The old name returns with other bytes. It has no reference, so recovery removes it. A later reference to that name follows a directory sync. |
| Clones, repairs and operators' hard links | The link count is read after the last pin is gone, and no new link can be made without a pin. |
| Readers with a descriptor | Each holds a pin. A descriptor of a repaired file may see an overwrite, but every chunk is checked. Another program that has a dropped file open does see it change; `docs/internals/storage.md` says so now. |
| Another group's bytes | Every byte up to the declared size is written, and the rest is cut off. An upload of unknown size takes no spare. |
| Removal within 10 s | A spare waits 4 s, and an unlink 5 s for the scheduler. That leaves 1 s for the disk. `TestReleasedFileIsGoneWithinTenSecondsOnABusyDisk` pins the sum. |
| The rename succeeds, and both the open and the create after it fail (EMFILE) | **Defect:** the staged file stayed, uncounted, until a restart. Fixed, with `TestFailedReuseLeavesNoStagedFile`. |
| Chunks outside the Go heap (2d1bc37) | Every user holds a reference until its system call or copy has ended, and gRPC copies in `Send`. The race detector does not see this memory, so only checksums would show a later mistake. |
| Zeros ahead of the WAL (70a6790) | They start at the write offset and only beyond the file's size, so they cover no record. |
| Failed WAL rotation (b1f7f96) | The store fails before Pebble sees the false success, each commit checks that afterwards, and the MANIFEST, markers and removals are frozen first. |

## Limits

- `O_DIRECT` is emulated by its alignment rule alone. The kernel's direct writes run only in tests without the layer.
- In memory, a file that existed before the layer started has no link count, so it is never reused as a spare.
- Undo state dies with the process. After `kill -9` everything counts as durable, so "kill, restart, power loss" is tested
  only in process, where one layer outlives the store.
- A sync of either directory makes a rename between two directories durable.
- Lost blocks read as zeros or as their previous content, never as another file's data, and are not torn below 4 KiB.
