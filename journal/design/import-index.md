# The leader's side of import identity

## Problem

The [rule](import-identity-rule.md) needs a job's records by digest, name and path, and the current version of each file. The key table answered only
"the latest record of this hash", and a record holds its job ID only inside that hash. Two more faults were known: a daily rerun doubled every file
on day 31, because a duplicate wrote nothing, and a file sent over HTTP had no stored size.

## Finding the records

| Option | Result |
|---|---|
| The importer downloads all keys of the group | Needs no index, but one file into a group of 10 million costs 10 million records. |
| Candidates inside each query's answer, as first specified | Quadratic: 57,000 missing files that share a name with 57,000 saved ones each fetch all of them. |
| A new replicated key for each offset, so that a later record cannot replace an equal one | Unnecessary. The table by sequence already keeps replaced records, and snapshots, backups and recoveries copy that table. It would also have left out all earlier records. |
| **A local index from terms to sequences; bounded matches for each file, and paged lookups for each distinct value** | Chosen. No entry or backup changes, so replicas of both binaries apply the same records. |

A term is either a key hash, which covers the job, or a digest, listed path or offset, whose records are then filtered with `IsImportKey`.
A plain file has five rows without values. The leader's uncommitted and unsaved records are in maps with the same terms.

The commit must search the records of other runs since `checked_offset`. With equal names that search passes all of the run's own records, 6.6 billion
steps for 115,000 files. A group-wide "only this run has written since" failed on paper after any change of leader. The leader instead remembers, for each run
and term, the sequence through which it has found nothing. `TestAppendsOfEqualFilesNeedLinearLookups` counts the lookups.

A differential test compares the verdict from the collected records with that from all records. It found one way to double a file: a record of
cluster version 1 was looked up by its key, and a later equal file of the same name takes that key. Such records now have a term of their own.

## Renewal

| Option | Result |
|---|---|
| One time for each job | The empty job ID would keep every record of its group for ever. |
| Write a listed file's records again | About 1 KB of log for each file and renewal, in logs that may never be truncated. A renewed earlier version would also become the latest of its name. |
| Exact ranges of offsets | A plain HTTP rerun sends one request for each file, so it would write one entry for each. |
| **One small key record for each block of 1,024 offsets** | Chosen. A rerun of 115,000 consecutive files writes 113 records, and none within 30 minutes of the last. |

The price is that unlisted neighbours last longer, which can cause a refusal and never a copy. Only matches are renewed: renewing the results of lookups would keep
the whole history of a name alive. The pruner skips a group during its restore, because renewals are restored after the records that they cover.
Replicas prune independently, so a record that was unlisted for more than 30 days may be renewed on one replica after another has pruned it.

## Rolling upgrades

A check on a new leader can be followed by a commit on an old one, which ignores `checked_offset`. Making such an append invalid for the old release would have left
a meaningless field in the protocol. The importer instead waits for cluster version 5, at which no old binary can lead. Earlier importers work throughout.

A review on real processes showed that a8ff57eb's importer saved a renamed file again, with exit code 0, because it relied on the leader's fingerprints. Refusing all equal
bytes of other runs would have blocked its ordinary resumes. The leader therefore keeps that importer's one fingerprint key, and uses it only to refuse.

## Measurements

115,000 small files in one group, three nodes with 3 cores each on a machine that ran other tests (load 25 to 45). One run of each row, a8ff57eb first, so
differences below about 20% mean nothing. The client changed too. CPU is the sum of the three nodes.

| Import | a8ff57eb, wall and server CPU | This design |
|---|---|---|
| First | 43.0 s, 73 s | 28.6 s, 62 s |
| Rerun, twice | 20.3 s, 14 s; 18.1 s, 17 s | 13.3 s, 12 s; 13.6 s, 11 s |
| Dry run with another job ID | 22.7 s, 24 s | 14.1 s, 13 s |
| First, 1,000 names that 115 files each share | 46.3 s, 96 s | 35.7 s, 76 s |
| Its rerun | 19.6 s, 21 s | 10.4 s, 12 s |
| `db/` of one node after the first import | 284 MB | 299 MB |

The first start on a8ff57eb's directory served imports after 16 s, with 14 s of CPU and a peak of 197 MB. A third of the build's CPU goes to the conditions
that keep it from indexing a record that was deleted meanwhile. The time is linear in the node's import records, and the node's other requests do not wait for it.
