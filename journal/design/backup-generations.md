# Backup generations, and restore with keys and times

**Problem.** A backup kept one copy of each group and replaced it, guarded only by "same group ID and not shorter". Group IDs
repeat across clusters, and an accidental truncation passes that guard, so one run could erase the only copy. A restore
lost keys and times. I ran the new CLI tests against the released binary: each failed on its assertion, except E6's first
part, which stops at a flag that the old binary lacks.

| Case | Test (`cmd/sidelog`) | Released binary |
|---|---|---|
| E1 | `TestBackupRefusesAnotherCluster` | exit 0 |
| E2 | `TestBackupGenerations/an_accidental_truncation_erases_no_copy` | files removed |
| E3 | `.../an_import_continues_after_a_restore` | 8 records |
| E4 | `.../a_URL_is_not_a_directory` | exit 0 |
| E5 | `TestBackupSavesEveryAvailableGroup` | 124 of 319 |
| E6 | `.../a_finished_restore_with_retention_can_be_rerun`, `.../an_unchanged_backup_writes_little`, `.../a_deleted_group_stays_deleted` | -; 399 KB; it returns |

## Layout

| Option | Verdict |
|---|---|
| A directory for each generation, with hard links | Rejected: 20,000 directories and a link for each payload on every run, and no sharing on file systems without links. |
| One content-addressed pool | Rejected: pruning would read every segment to learn its payloads. |
| A directory for each group ID, content-named files, one manifest for each run | Chosen. A payload's name starts with its offset, so the manifests' offset ranges say what pruning keeps. No group name is in a path. |

A generation inherits the groups that its run did not select. Without that, `backup DIR a; backup DIR b; restore DIR` would
restore only b, unlike the first release, and `--keep-last 1` would delete a's only copy.

Segments are reused only if the live group still has the last saved record, with its time. The ID alone is not enough after
all nodes go back to disk images. The same comparison accepts a recovered group and refuses an empty successor. Generations
make that refusal unnecessary for the files, but the successor would become what `restore` takes and what `prune` keeps.

Keys are listed in full on every run, and cut at aligned sequence ranges so that unchanged files are shared. Listing only new
keys would keep expired ones for ever. My first plan took the status first and dropped later keys by offset; that loses records
that are overwritten, such as a stream's end. The last page of keys now carries the status, and the records follow.

## Unavailable groups

One timeout for the whole command let 32 unavailable groups hold every worker until it fired. Short attempts with a requeue
would never finish on a slow disk. Each group now has its own idle timeout, and gives up its slot after 250 ms without a
first answer, while it keeps waiting.

With two of five nodes down the meta group can lack its majority too; my test hit that when a fifth member was still a learner,
and saved nothing. `ListGroups` therefore has a stale form, and such a run makes a partial generation
(`TestBackupWithoutAMetaMajority`).

## Restore steps instead of the marker cursor

The marker cursor ([backup-offsets.md](backup-offsets.md)) cannot say that a restore *finished*: once retention has dropped
records, a finished restore looks like the original after an accidental truncation, where success would be a lie. A key as
the completion record would expire. So the group's state holds the restore's ID and a finished flag. That also lets the
server suspend retention, refuse writers, accept supplied times only then, and deduplicate key steps by count without reading
the disk. The marker remains for clusters of version 1, because going back to one is a reason to restore.

Restored keys take the index and term of their step. With the former term, a client ignores newer routes. The supplied time is
a field of the entry beside its stamp, so it cannot move the group's clock; an entry ends where the time changes.

## Checks

Power loss is enumerated at every file operation of a backup and a prune. Four mutants each remove one sync. The prune mutant
survived 3 seeds for each operation and is caught with 20.

Old and new alternately, ms, at a load average of 50 on 32 cores, so only large differences mean anything:

| | Backup | Again | Restore |
|---|---|---|---|
| 500,000 records of 256 B, old | 1441, 1775, 1819 | 1651, 1740, 1673 | 3497, 3186, 4274 |
| new | 1949, 1616, 1504 | 409, 295, 374 | 3658, 2795, 2755 |
| 400 files of 1 MiB, old | 1330, 802, 1388 | 109, 114, 166 | 3080, 2830, 5025 |
| new | 1516, 1091, 717 | 162, 110, 105 | 5520, 3450, 2696 |
| 2,000 groups, old | 1927, 2137, 3348 | 1415, 1530, 2389 | 8039, 6065, 4123 |
| new | 2189, 2149, 1664 | 907, 637, 755 | 4994, 4036, 3207 |

A mistake: my rule for supplied times cast every append to `AppendRequest`, and HTTP appends panicked. A test failed with
"connection reset"; I took it for a flake and landed.
