# What makes two imported files, or two lines, the same

## Problem

The first release identified a file by one idempotency key: name, digest and job ID. That key cannot tell a second file of
equal bytes from a rerun (D1), knows nothing of the name's other versions (D2, D3), depends on how the path was listed (D4),
and is evicted by appends (D5). `append --lines --key` took one such key for each line (D7). All exited with 0.

Reruns of the first release's imports must still find their keys, and its docs promise that a moved directory is a rerun.

## Options for files

| Option | Why not |
|---|---|
| Extend colliding names by their parent directories | The name then depends on the rest of the list. After `mv`, or with a subset of the list, every file is appended again. |
| Number the files of one name by their position | The same, for a list that gains or loses an earlier entry. |
| The absolute path alone | A moved directory, another mount point and every HTTP importer lose deduplication. |
| The modification time, to tell a move from a twin | Two files that are written in one clock tick are equal, so it skips silently. |
| One record for each name, with a list of versions | Applying would read the former record, and replicas do not prune alike. |
| All checks in the CLI | Two runs at once both pass them. |

## Decision

The old key stays, with a copy index for equal names and bytes. That index counts within a multiset, so no other file of the
list can shift it. Two more records hold the latest bytes of the name and of the path. All three are a function of the batch.
The leader applies one table of rules at the check and again at the commit. What the evidence cannot decide is an error.

Only names and paths are needed to learn that a file is new, so a new import starts after one request for 64 files and
hashes each large file in its turn. Known names, equal names with equal sizes, and small files are hashed first.

A move and a twin differ only in whether the earlier path still holds a file, which only the client can see. My first rule
was just that. It silently skipped the `_SUCCESS` of a new directory whose predecessor was deleted, so the list must also look
like a rerun, and the command prints a note. A new directory whose first files repeat a deleted one's, and whose other names are
all new, still counts as a moved, interrupted import.

Appends and imports no longer share an eviction budget. Keys of the first release carry no mark, so at version 2 all of them
are pinned for 30 days; no more are written, which bounds them. Pinned records are bounded by a refusal at 10 million in 30 days.

A check of size and time around the upload misses a slow writer, because a small upload takes milliseconds. The CLI
therefore watches recently modified files for 500 ms. A writer that pauses for longer is not detected.

A run with 5,000 small files found what no test had: 5 stored paths were garbage. `AppendStream` decodes in place and copied
only the fields that it knew. `server.TestDetachedOptionsDoNotAliasTheMessage` now fills every field by reflection.

## Options for lines

| Option | Why not |
|---|---|
| A pinned key for each line or batch | `tail -f` makes a batch of each line: unbounded. |
| Batches of a fixed count | A slow input would wait for its batch. |
| `expected_offset` | Fails beside any other writer. |

One pinned record holds the count and a running digest. Runs of consecutive offsets are ordinary keys, so only the printing of
old offsets can be lost. One batch is in flight, which is what stops at a refused line. The key index keeps replaced records,
so the pruner evicts a stream's former states.

## Tests

Each failed with the first release's binary or with the fix reverted. Subtests are those of `sidelog.TestImportIdentity`.

| Case | Test |
|---|---|
| D1 | `EqualFiles`, `EqualFileLater`, `MovedOrRepeated`, `Concurrent` |
| D2 | `RevertedFile` |
| D3 | `EditedFile`, `EditedSameName`, `client.TestImportPlan/StalePlan` |
| D4 | `OtherPath`, `ListedTwice` |
| D5 | `node.TestAppendsEvictNoImportOrStream`, `node.TestImportRecordsAreKeptFor30Days` |
| D6 | `IncompleteFiles`, `client.TestImportPlan/FileGrowsWhileSent` |
| D7 | `sidelog.TestAppendLinesResumes` (`LongInput`, `RefusedLine`, `ChangedInput`) |
| D8 | `KeyMetadata` |
| D9 | `Limits`, `DryRun` |

`sidelog.TestImportsAndLinesResumeAcrossUpgrade` reruns imports and lines of the real first release before, during and after
the upgrade. `node.TestRandomFaults` labelled each attempt of a key with other metadata, which D8 refuses. It now checks each
such conflict against the final log, and repeats the stored attempt to check the duplicate.

## Two silent skips that the independent check found

- Equal files of two hosts, imported one after the other with the date as job ID, counted once. "Within a job, name and bytes
  identify a file" was the wrong guess. The rule for another source now applies with a job ID too (`EqualFileInJob`).
- A link `current` that went from `v1` to `v2` and back was a duplicate, because the resolved source matched. The group does
  not record the unresolved path, so any saved file behind a link is now ambiguous once its name has a later record
  (`RevertedLink`). That also refuses a harmless rerun of an older directory below a linked mount; an error is the safe side.
