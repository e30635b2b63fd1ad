# The client plans an import with the shared rule

## Problem

The client had its own half of import identity: 17 passes in `findStates`, which repaired the leader's verdicts on single files with
copy indexes, aliases, inodes and file system IDs. `import-status` had a third version. Each fix added a pass, and the list of known
losses did not shrink. `internal/importer` now decides from a list and records. What remains for the client is to fetch
enough records, to read as few bytes as possible, and to handle a verdict that has become stale.

## Design

`groupCheck.decideFiles` is a fixed point: apply the rule; inspect or hash what it asks for; fetch the candidates of the files that
are no duplicates; stop when nothing is new. `Import`, `PlanImport` and `ImportMonitor.GetStatus` all run it.

Responses from different moments need no snapshot. All records go into one set, so a record that another run saves during the check is
seen by every row, including the row that it belongs to. Anything later is at or after the first response's next offset, where the leader looks.
The former check had to query the files in reverse order for that.

## Options

| Question | Option | Outcome |
|---|---|---|
| Which records | All of the job's, by a scan | The simplest, but a one-file import without a job ID would read 30 days of records. Not built. |
| | Candidates with each query | Quadratic for `mapperN/part-0`, the usual shape of a job. Not built. |
| | One lookup for each distinct name, source and digest | Chosen. Lookups share the request with the queries while the previous request had a new file, so a first import and a rerun each take one request for 64 files. |
| A large file that is not hashed yet | `checked_offset` 0, as first specified | The leader would refuse every such file of a resumed job by its *name*, and an object only after its whole upload. |
| | A lookup in the file's turn | One more round trip for each large file, and impossible for an object, whose digest is known only after the header was sent. |
| | `has_unchecked_digest` | Chosen: names count from the checked offset, bytes from 0. |
| After a refused append | Check that file alone | The verdict depends on the whole list, and a renamed directory would be reported one file for each run. |
| | Check the group, and hash all its missing files | Chosen. One refusal, and all ambiguous files at once. In that case an object is downloaded twice. |
| When a refusal is final | After N tries | Two runs with `--assume-new` on one name can refuse each other any number of times, and both are right to continue. |
| | When two checks in a row saw the same last record of other runs | Chosen. |
| Names without a job ID | Look them up, to hash early | A daily import of the same names would fetch 30 times its list, and download each object twice. The bytes are checked at the commit instead. |
| Renewal | Every record of a response | A lookup of an empty marker's digest would keep the group's whole history for ever. Only matches are renewed, and an assumed duplicate queries its record by offset. |
| A leader of a8ff57eb | Scan its keys, and apply the rule to them | The verdict would be right, but the commit would not: that leader ignores `checked_offset`, and takes an ID that equals another file's name for a duplicate. |
| | Wait for cluster version 5 | Chosen. The earlier importer works throughout the upgrade. |

A restore installs keys after their data, so the next offset of an unfinished restore does not bound the records. The checked offset is 0 then.

Wrong guesses, which the independent check on real processes found:

- I looked up only the digests that the client had computed. The rule also takes a digest from a record with the same SHA-256, so the candidates of
  such a row were incomplete, and the advice led to a second save. The verdict now returns its digest.
- I hashed a group's large files only after the *leader* had refused one. After a refusal by the *check* they stayed unread and unreported, and the advised
  `--assume-new=DIRECTORY` covered them. Any ambiguity now hashes its group. Other groups are not hashed, because one ambiguous file would delay the error by
  the time to read 4 TB; the advice names no directory above an unread file instead.
- The advised `@OFFSET` was that of the latest file of the name, which for `mapperN/part-0` is another mapper's. It is now offered only if one file fits.

A listed file that cannot be read explains no record. With `--skip-ambiguous`, an equal new file would take that record and be reported as
saved, so a verdict that rests on a failed file's match is blocked.

## Figures

A quiet machine with 32 cores; 3 nodes, data and sources on tmpfs, so an upper bound. 115,000 files in 2,000 groups that already hold another job: a quarter
in one group under the one name `part`, every 101st with 1 MiB and the others with 200 bytes, no `sha256`. The resume lists 15,000 more. Seconds of the whole
command, three alternating runs each.

| Command | a8ff57eb | 7018d71d | Ratio of the medians |
|---|---|---|---|
| First check (`--dry-run`) | 9.5, 9.2, 6.7 | 3.4, 3.1, 3.0 | 0.34 |
| First import | 29.9, 29.9, 29.5 | 24.5, 23.3, 23.0 | 0.78 |
| Rerun, all duplicates | 6.9, 7.0, 7.4 | 4.5, 4.7, 4.9 | 0.67 |
| Resume | 10.6, 9.9, 12.1 | 9.0, 8.1, 9.0 | 0.85 |
| `import-status`, sources visible | 2.4, 2.2, 2.5 | 4.1, 3.9, 4.4 | 1.73 |

The figures cover the leader's changes too. The status is slower by design: it reads all 115,000 sources (1.1 GiB), where a8ff57eb trusted their inodes and times.

I took that for the whole cause, which was wrong. With the sources absent, on a noisier host, 16aa4e4a took 6.4, 4.7 and 4.1 s against 2.0, 1.6 and 2.5 s.
The largest group's 28,750 files needed 450 requests in a row, where a8ff57eb read pages of keys. A group now has up to 8 requests in flight. Only measured on a shared
machine (load 26), two alternating runs against one cluster: 3.9 and 3.4 s before, 2.7 and 2.2 s after, and 1.7 and 1.7 s for the command of a8ff57eb.
The rest is not profiled; the status now resolves the links of every directory, and builds a query for every file.

A rolling upgrade of 3 nodes of a8ff57eb, with one earlier and two new importers running on the same 8,000 files, of which 4,000 were saved: the new ones
waited for version 5, all three ended with exit code 0, and they saved 2,392, 1,220 and 388 files, so each once.
