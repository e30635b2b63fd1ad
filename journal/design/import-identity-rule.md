# Import identity as one pure function

This continues [import-identity.md](import-identity.md), whose decision it replaces.

## Problem

A moved file and an equal new file give the same list and the same records. That entry told them apart by whether the former path
still held a file. Later fixes added inodes, birth times, file system IDs, link counts and stored last locations. Each was right for the
report that caused it and wrong for another: `bugs/import/` has more than 60 entries, and 17 of the 50 known issues
of a8ff57eb were about identity. The client, the leader and `import-status` each had a copy of the logic, and the copies disagreed.

## Options

| Option | Result |
|---|---|
| Go on adding evidence | The number of known issues did not fall. Inodes are reused, cloned and hidden by overlays, so no evidence is proof. |
| The path alone, as in Snowflake and Databricks | Simple, but a moved directory is loaded twice without a word. |
| The bytes alone | Drops the second of two equal files. |
| Path or ID, and a refusal for every record that the list does not explain | Chosen. The user knows what was moved, and says so with an override. |

The rule is in the package comment of `internal/importer`. The price is that a move, which used to pass with a note, needs a flag or IDs.

## Decisions within the rule

- **Records are a slice, not a lookup interface.** Any superset of the needed records gives the same verdicts, so the leader and the client can fetch in their own ways.
  The random histories compare the verdicts from the documented minimum with those from all records.
- **Added IDs stay stored.** Without them, changing an added ID would silently become a duplicate, and a moved and edited file would silently be saved.
- **An absent row explains its file's name, but not its bytes.** A manifest with a renamed file and its former row, known only by `sha256`, therefore stays a refusal.
  `--remaining` must keep such a row, which `Verdict.CanBeOmitted` says.
- **Empty files raise no doubt by their bytes**, or every `_SUCCESS` would be ambiguous. My first thought was to leave them out of step 4 altogether. Then
  `--skip-ambiguous` on a moved directory would save its markers again, so an override still pairs an empty row with an empty record of its name.
- **Records of cluster version 1 match by name and bytes together.** As ordinary records without a path, one of them would match two rows of its name, which is a conflict that nothing resolves.
  An end of the path matches only for a row with an ID; for any other it stays the refusal that it was.
- **Without a checked offset, other bytes under a job's name are a conflict, not an ambiguity.** An earlier importer with `--skip-ambiguous` would drop the edited file.
- **An unhashed file keeps its check of names** (`HasUncheckedDigest`). A checked offset of 0, the first design, would refuse each large file of a resumed job with repeated names once.
- **The verdict does not list records to renew.** It did at first (3db900f7). The leader renews the matches that it returns, which needs no further request.

## The model check

An oracle knows the true identity of each file. A refusal is never wrong; a wrong save or duplicate must be in a class that no rule can decide.

| Run | Size | Wrong verdicts outside the classes |
|---|---|---|
| `TestAllShortHistories -history-depth 8`: 3 paths, 2 contents | 94,884 states | 0 |
| `TestRandomHistories -history-count 50000`, 6 variants | 300,000 histories, 1.25 million saved rows | 0 |
| Its variant in which all files have IDs | 50,000 histories | 0, and none within the classes |

The defaults are depth 6 and 3,000 histories. Five mutants in `internal/testing/mutation` fail them: no doubt by bytes, no doubt by name, and three parts of the check at the commit.

It found two faults in my first version, and I found a third while porting it:

1. A file with an ID took the path of a saved file without one, and became its next version. The whole file then counted as having another ID, so the first file was saved again.
   A superseded version without an ID now raises doubt for every row.
2. A client without a checked offset sent a file under its ID after a list without IDs had saved the same path and bytes. The narrow step 4 compared only names. It now compares the path too.
3. One row can give its file the bytes of a later row of the same list at that file's former path. The leader would have called the later row a duplicate. A record of the same run with another path or name is no match now.

Three classes are new, and all follow from the specification: an empty file that moves, a file without a path that is renamed, and a file that a client without a checked offset
sends under another or a shared name. Each is saved again. My classifier was wrong several times, always by being too narrow, and the class of empty files ended up wide; `TestEmptyFiles` has the exact cases.

## Cost

Step 4 keeps a stack of records for each name, path and digest, and a search drops the explained ones that it passes. `BenchmarkDecide` has 115,000 rows, half of them saved, on one core of a busy machine:

| List | Rerun | Moved, with `--skip-ambiguous` |
|---|---|---|
| Distinct names and bytes | 0.25 s | 0.78 s |
| One name | 0.16 s | 1.14 s |
| Equal bytes | 0.23 s | 1.08 s |
| One name and equal bytes | 0.18 s | 0.48 s |

## The examples

The Python importer sends the job ID, name and source headers. HTTP has no lookup of a key, so it cannot see what its earlier version saved under an `Idempotency-Key`.

`examples/tsdb` gives each file its base name as its ID, and each unnamed pipe the ID `/pipe`. Earlier releases saved a pipe as `stdin` or `0` to `255`, so such a record refuses a pipe.
Refusing on the name alone would also refuse a pipe after a new file named `7`. The IDs tell the two apart, because no earlier record has one.
All ranges are checked before any is written: a refusal after the first range would leave rows that a rerun under another job ID doubles.
