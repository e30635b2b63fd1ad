# The checks of the release

A model that wrote none of the code used the release as a user would: real processes on loopback, the manual's commands, and scripts outside the repository.
Each check ran on 0d121568, dc8e381a and 84f4e870. The figures are those of 84f4e870. The host was busy, so only the counts mean anything.

## Rolling upgrade from a8ff57eb

These programs of a8ff57eb ran throughout:

- Its Go client, on 24 groups: plain, keyed, conditional and large appends, repeated keys, leader and follower reads, and tails.
- Its CLI: imports with and without IDs and job IDs, their reruns, one import of 400 files across the upgrade, `append --lines` and `read --follow`.
- Its examples: `tsdb` with writes, imports and a split, and the Python importer and consumer.

After a backup, each node passed `safe-to-stop`, restarted on the new binary and became ready. The first node also went back once.

| Nodes | Go client's acknowledged records | Missing, doubled or failed | Old imports rerun with the new CLI | Records added by them |
|---|---|---|---|---|
| 3 | 173,808 | 0 | 65 | 0 |
| 5 | 202,294 | 0 | 72 | 0 |

The other programs' records and the `tsdb` sums matched too. A new importer waited until version 5 arrived. `verify` and `fsck` passed, and the old binary then refused the directory.

## Data of all four releases

Each release was built from its commit, and wrote eight groups on five nodes, and two backups. They had files of 0 B to 20 MB, lines, a key, a truncation, a seal, a fence, a cursor,
a snapshot, a policy and 5 replicas. The new binary opened the directories, once after SIGTERM and once after SIGKILL, and restored the backup into a new cluster.

All bytes, record fields and group states were equal, apart from IDs, placement and the restore's own fields. Keys and imports stayed duplicates, except after a restore of 99022a9's backup, which has no keys. `verify` and `fsck` passed.

## Reproductions of earlier bugs

80 of 82 pass. The other two are intended refusals, and their printed overrides give the results that the reproductions expect.

| Reproduction | Refusal | Port |
|---|---|---|
| A correction after a rollback from a moved file | The moved file is ambiguous. | `TestOverrides/CorrectionAfterRollbackFromMovedFile` was weaker: it typed the right override, and the printed one was wrong. It now follows the advice. |
| `import-status` with a copied manifest, where one path is the end of another | Both files are `unknown`. | `testManifestOfOtherDirectory` is as strict: it checks the refusal, the advice and both offsets. |

## Installation

The README's commands ran in a fresh clone, apart from the test command. `scripts/release` built four archives; the one for Linux on amd64 started the manual's secured cluster, and its 711 relative links and anchors are whole.
The other three were not run. An install from a `file://` git URL with an empty module cache passed `demo`.

A main job of 10 s in `sidelog bench` had no failed request and no error in its read-back or verification. It missed the latency bound on this host: a p99 of 80 ms, and 44 ms when nearly idle.

## Attempts to break the importer

| Method | Amount | Result |
|---|---|---|
| One or four concurrent runs, shards and `--remaining` resumes, on lists with equal, empty and equally named files | 1,560 files, 206 runs, 132 killed importers, 42 kills of nodes, 19 truncations | Each log equals its list, and each printed offset is right. |
| Random histories of edits, rollbacks, moves, renames, copies, truncations and restores, against an oracle of each file's identity | 242 histories, 2,498 imports, 603 refusals | Passes since the fixes below. |
| Random histories under each earlier release, then an upgrade and a rerun | 372 histories, 55 refusals that the advice resolved | No file is saved again. |
| Files overwritten, replaced, swapped, shortened, deleted or moved during the import; three racing copies of a directory | 24 and 24 cases | No mixed bytes, and no file twice. |
| 26 unusual names through `--remaining`; links and a FIFO; a failing mock object store; both releases' CLIs and the Python example in one job; pause, cancel and fences; a rerun after `recover group` | One run each, 12 of the mixed job | Passes. |
| Two manifests as spreadsheets and editors save them | 75 variants | 38 give the same result, 16 are refused with a line number or a cause, and 21 change an `id`, which is taken literally. |

### Findings

| Finding | Fix |
|---|---|
| [The printed advice dropped a change](../bugs/import/advice-pairs-superseded-version.md) with exit code 0, in three forms. | 2835266f, 14d18d5b, 84f4e870 |
| [A resume succeeded although a restore had removed the omitted files.](../bugs/import/remaining-after-restore.md) | 2a81c5cd, and a limit in the manual |
| `import-status` claimed equal bytes for a source that it could not read. | 2a81c5cd |
| The limit on a changed path, name and bytes was wider than documented. | The manual |

The first finding shows a gap in the method of the model test, and of the first version of these histories: both chose the override from the oracle, and passed. A user runs the printed command.
Once the histories did so too, 4 of about 800 dropped a change.

### What was not a finding

- The first upgrade run had failed imports: an empty file of one name in several directories, without a job ID. A cluster of a8ff57eb refuses that too.
- After the upgrade, 8 of 357 reruns saved a moved or renamed empty file again. That is a documented limit, so the histories now leave empty files in place.
- Reruns saved files that 99022a9 had dropped, because they had the name and bytes of another.

The histories end early at a documented limit, and where a truthful `--assume-saved` takes another record with equal bytes: 24 of the 242 did.
