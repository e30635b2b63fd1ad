# An import that can be left alone (issues 16 and 18)

## Problem

With 285 of 2,000 groups down, `import` stalled for 30 s and failed 1,747 files. Every call of the client retries within itself,
so a file of an unavailable group kept its slot, and such files soon had all 32. A resume read every saved file first. A paused
writer left half a file in the log (R2), and a retry counted as "already imported" (R8).

## Slots

| Option | Result |
|---|---|
| A goroutine per group, with the ordinary retry loop | Not built: up to 10 requests/s for each of 20,000 groups in an outage. |
| A timeout of 250 ms per file | Not built: 2,857 groups × 6 files × 250 ms ÷ 32 slots is 134 s. |
| Calls fail at once, and one scheduler retries the group without a slot | Chosen. The delay grows by 0.7 ms per waiting group, which bounds the probes at about 2,000/s. |

A file keeps its upload ID across turns, so bytes that were staged behind a failed file are not sent again.

Wrong guess: that an unavailable group either refuses or is on a node that misses pings. With the disks of two replicas stalled,
the leader neither answers nor fails, and `TestImportOutlastsGroupsWithStalledDisks` timed out with healthy groups unfinished.
Cancelling after a timeout would also cancel uploads that are merely queued. Files that are idle for 3 s now return their slots but
keep running, and no group with the same leader and replicas starts one, unless those nodes serve another group.

The deadline is `--timeout` without progress of the whole import, not per group: there is no reason to give up on a group while
others run. Resent bytes are no progress. The default rose from 30 s to 1 h, since a lost majority of a minute must pass.

The default of 32 slots became 16 per leader, up to 128, because each leader admits several uploads. Its own gain is not measured:
32 against 100 on 3 nodes gave 694 and 842, 846 and 762, 1,048 and 977, 860 and 953 MiB/s, which is noise.

## SHA-256

One core hashes 1.3 GB/s (`openssl speed`). On the leader that is 0.8 cores at the brief's 1,060 MiB/s, in series with each upload.
The importer instead computes it in the pass that yields the XXH3 digest, which nodes already check. For 20 GiB its user time rises
from 10 to 27 s, and the nodes hash nothing more. A client of the API can store a false SHA-256, which misleads only reruns of its job.

A query with a SHA-256 takes the digest of the record that has it, and then passes through the unchanged rules. That needs no new
key record. Local files are still read twice, because a digest in the header keeps a file of the first release from being resent.
Objects are read once. Nodes of e5d310c ignore the field, so such a cluster just reads the files again.

## Identity

- An ID is the name, with a flag. Its path only finds a record from before the ID, so two hosts may use one path.
- "The former path is gone" took another host's equal file for a moved one. A host name fails in containers. Inode and modification
  time failed two existing tests, which rewrite a moved file in place. Inode and birth time pass. A move across file systems is now ambiguous.
- The remaining manifest first needed only the copy index. But alone, `sub/_SUCCESS` matches the saved `_SUCCESS` by its alias. A row
  with `copy` therefore sends no aliases. If its group was never checked, the rules for a moved and edited list are not applied to it.
- A correction names the offset that it supersedes, so a delayed or repeated one changes nothing.
- For R8, "an earlier attempt was unknown" would hide a true duplicate whose first answer was lost. The leader now looks at the
  producer before the key. Across the turns of an import, which have different producers, the weaker rule remains.
- NFS and SMB refuse a read lease without a delegation with the same EAGAIN as for a writer, so they are not checked (not tested on either).

`import-status` reads the groups' keys instead of calling `CheckImport`, which cannot tell files of one name apart without their
paths or bytes. Its cost grows with all keys of 30 days; a filter on the nodes would be the next step.

Its time went into two confirmed reads per group, the first only to fail fast, with 64 groups at a time. 115,000 files in 20,000 groups,
7 nodes, load 100 to 128, three alternating runs:

| Requests per group, groups at once | Seconds | CPU seconds of the nodes |
|---|---|---|
| 2, 64 (before) | 10.8, 6.0, 4.8 | 36, 35, 33 |
| 1, 64 | 5.0, 4.9, 4.8 | 29, 25, 26 |
| 1, 256 (chosen) | 3.5, 2.7, 2.7 | 15, 15, 14 |
| 1, 1,024 | 3.4, 2.4, 1.8 | 10, 12, 13 |

1,024 could have 1 GiB of pages in flight. The command's own CPU time fell from 13 to 9 s, and has no single large part.

The remaining manifest holds `--epoch` as `default_epoch`, not as `epoch`. That column replaces the flag, so the
obvious repair of a wrong epoch, the remaining manifest with another `--epoch`, would have had no effect.

## Figures

One machine with 32 cores, data on tmpfs, shared with other jobs at load averages of 35 to 250. The job has 115,000 files in
20,000 groups, 277 of them with 10 GiB, on 7 nodes.

| Run | Result |
|---|---|
| 3 shards, each killed once; a node killed; 2 nodes paused, or in a second run killed, for 60 s | 91 and 87 s. Reading back finds each file once, in order and with its SHA-256. |
| One process | 13.6 to 105 s, by the load. At most 458 MiB. |
| Resume after 100,000 files | First new file saved after 3.2, 4.1 and 7.6 s. 12 s after two nodes had restarted: 6.2, 6.5 and 24.5 s, before checks had a timeout. |
| 2,857 groups down, against an undisturbed cluster at the same time | 92, 73 and 91% of the files per second. Only the last run left groups without a majority to the pings. Runs in sequence gave 63 to 232%. |
| The command against `bench` on a twin cluster at the same time, 3 nodes | 39 to 127%, and one run in which both stalled. The load hides the answer; `BenchmarkImportCommand` is for a quiet machine. |
| `BenchmarkImportCommand`, at a load near 100 | 668, 1,489 and 874 MiB/s, against 36, 1,042 and 1,085 of `bench`. The 36 is unexplained. |
| 277 large files from SeaweedFS, alternating with cached files, 3 nodes | 1,264, 889 and 784 MiB/s, against 1,266, 1,344 and 1,124. |

On an otherwise idle machine with one disk (9ab0d8f), `BenchmarkImportCommand` gave 853 and 837 MiB/s against 902 and 807: 94.6 and 104%.
With 2 of 7 nodes killed and 2,857 of 20,000 groups down, the other groups' 85,954 files (9.6 GiB) took 15.6 s in one run. That is 118% of
the undisturbed rate (18.5 s), but the dead nodes no longer use the shared disk. The fairer control has the same nodes down and lists only
the healthy groups: 13.9 s, so 89%.

The live heap is 250 MiB, so the default collector reached 572 to 594 MiB. A target of 40% gives 401 to 435 MiB for 6 s more CPU.

`variants` found no silent misread in 71 variants of two manifests. Sizes with separators or exponents, title rows and paths in
another Unicode normalization are refused with their line.

## Independent check

A second model wrote its own generator, and a checker that reads every record over HTTP. The job has 115,000 files in 20,000 groups
(2,846 in the busiest), 292 of them with 10 GiB, with repeated base names and IDs in a third of the groups. 7 nodes, tmpfs, load 70 to 220.

| Run | Result |
|---|---|
| 3 shards killed 4 or 5 times in all; a node killed; 2 more killed for 60 s. Three runs. | Each file once, in order, with its name and SHA-256. At most 273 MiB per shard. |
| Groups without a majority in those runs | 2, 6 and about 4,650 waiting. Placement uses few replica sets, so an arbitrary pair of nodes shares almost no group; the third run chose the pair from the routes. |
| One process, one node down | 11.7 s, 469 MiB. |
| A job begun with e5d310c, continued on its nodes, then after a rolling upgrade with digests, IDs and shards | Each of 27 files once, in order. |

Seconds to the first saved file, with 115,000 saved and 15,000 missing. Both builds ran at the same time.

| Resume | Before | After |
|---|---|---|
| Five in a row, from the restart of 2 nodes | 7.0, 5.8, 5.9, 5.7, 5.8 | 6.1, 4.7, 5.6, 5.3, 4.7 |
| Three in a row, from the restart of all nodes | 7.3, 5.9, 6.2 | 6.1, 5.0, 5.2 |
| 2 nodes paused during the checks | 9.9 | 8.4 |
| After the restart of 2 nodes, at a load of 200 | 9.2, 10.3, 6.1, 6.3, 9.4 | Not run |

The 24.5 s did not recur, so its cause is not proven. It predates the timeout of checks. 64 against 512 concurrent checks gave
5.0, 4.0 and 3.6 s against 3.2, 3.4 and 3.4 s, for 40 MiB; 128 stays within the memory target.

Defects, each with a test that failed first:

- A killed importer left the previous run's empty `--remaining` manifest, whose import exited with 0. The full list is now written first.
- The remaining rows of a group that was never checked had a `copy`, so moved and edited files were saved without a conflict.
- A file that was absent got `copy` 0, and was then ambiguous. Its SHA-256 now gives the index; without one it stays ambiguous.
- One unanswered check suspended all groups with the same replicas for 6 s, which on 3 nodes is every group. That now takes over 32 timeouts,
  and suspends only checks. Cost: `TestImportOutlastsGroupsWithStalledDisks`, with 2 slots, takes 20 to 35 s instead of 13 to 30 s.
- One stalled source suspended its leader's other groups until the timeout: none could start, so none could show that the nodes were healthy.
- Every request to an unresponsive object store held a slot for 20 s. Now one at a time does. Not timed with a mixed manifest.
- `append` and `snapshot put` saved half of an open file. `--lines` on a growing file is documented, so it refuses only an unterminated last line.

## Cost of the command

Measured with `sidelog import --manifest` on one busy machine with 32 cores, with the nodes' data on tmpfs.
`go test ./cmd/sidelog -run '^$' -bench ImportCommand` compares the command with `sidelog bench`.

| Job, with `sha256` | Result |
|---|---|
| 115,000 files in 20,000 groups, 7 nodes | At most 469 MiB of memory, or 273 MiB for each of three shards |
| Its resume with 15,000 more files | The first missing file is saved after 5 to 6 s, also right after nodes restart |
| 10 GiB of 8-64 MiB files, 3 nodes | 780 to 1,260 MiB/s from a local SeaweedFS; 1,120 to 1,340 MiB/s from cached files |

On an otherwise idle machine with one disk (commit 9ab0d8f):

| Job, with `sha256` | Result |
|---|---|
| 22 GiB of cached files, 3 nodes, two runs | 853 and 837 MiB/s: 95 and 104% of `sidelog bench` |
| 100,277 files, 7 nodes of which 2 are down, with 2,857 of 20,000 groups; one run | The other groups finish in 15.6 s. Listed alone they take 13.9 s, or 18.5 s with all nodes writing to the disk. |
