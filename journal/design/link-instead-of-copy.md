# Link instead of copy

## Problem

A database whose replicas run on the log's machines downloaded each imported file and wrote it again, although the same bytes were
already on its volume. Linking a file in `side/` by hand was unsupported: the name is not in the API, the file may be uncommitted,
and a link that races with a truncation can get a file that is being shortened or recycled.

## Design

The client creates a marker `.partial-RANDOM` beside the target and makes one `LinkRecord` call to the local node. The node waits until its
replica has applied the offset, pins the payload, opens the directory through `os.Root`, checks the marker, makes the file read-only, links
it to the marker's name plus `.link`, and syncs the file. The client renames that to the target and syncs the directory. After any failure
the client downloads into the marker and links that to the target.

| Question | Chosen | Rejected |
|---|---|---|
| Who links | The node, under its pin | Returning the side file's path: the client needs access to `side/`, a lease on the pin, and write access to the file under `protected_hardlinks`. |
| Is the node local | The marker | Comparing host names or boot IDs fails in containers. Without any check, a remote node with the same `--export-dir` would keep links that nobody removes, and a remote reader could plant files in a database's directory. |
| Protection from recycling | The link count and the missing write permission | The link count alone: a consumer that opens its link and removes it leaves a count of 1, and the file is then shortened or filled with another group's payload under its descriptor. A flag in memory is lost at a restart, and a stored flag is a new format. |
| Verification | None for a file's first link; a full read for later ones | Always reading costs 1 byte per imported byte, against a target of 0.1. Never reading passes one consumer's alteration to the next. |
| A repeated call | The client hashes the existing file | Comparing inodes on the node does not cover a copy, a repaired file or a truncated record. |
| Failures | Attempts for up to 20 s while the node is overloaded or unavailable, but none after 15 failed pings in a row; then a copy with the reason | One attempt that a single failed ping ended: a host without CPU time then copied, which doubles its I/O. Retrying without a limit makes the consumer as unavailable as its local node. A list of codes that allow a copy adds nothing: the download repeats any error that concerns the record. |

A consumer shares the inode, so it can also remove the read permission. That now counts as damage, and the repair replaces the file.

## A late link

At first the node linked to the target itself. A node that was paused between its last check of the context and `link(2)` could then create
the target after the client had timed out, copied the record and moved the copy away, so a consumer could ingest the record twice.

| Option | Result |
|---|---|
| Another check before `link(2)` | The pause can follow any check. |
| A private directory as the marker, whose removal makes a late link fail | The node needs write access to a directory that another user has just created. |
| The client links the temporary name to the target | `protected_hardlinks` refuses another user's read-only file. Used outside Linux, which has no such rule. |
| **The client renames the temporary name with `RENAME_NOREPLACE`** | It needs only write access to the directory. The directory's sync moves from the node to the client. |

A late temporary link would hold its space forever. The client removes the marker and then the link, and the node checks the marker again
after `link(2)`, so one of them removes it in every order. The test blocks the node's `open(2)` of the side file with a lease.

## A node that keeps lagging

A node that answers pings and cannot advance, as with a full side volume, cost each record the whole 20 s.

| Option | Judgment |
|---|---|
| Copy as soon as the node says that it lags | A restarted node says the same for a few seconds. |
| Wait only until the record is 20 s old | It needs the client's clock, and a consumer with a backlog would never wait. |
| A flag for each group | A node that lags in 1,000 groups still costs a sequential consumer 20 s in each. |
| A flag for each node | A link of a healthy group clears it, so the lagging group waits again. |
| **Both flags: after a timeout, calls wait 1 s until one links** | Chosen. The copy's download can wait another second for that node. |

Four consumers then linked 4,047 records while their node had each of eight faults three times. Every file was right, and no temporary name remained. Kills with a restart,
power losses, pauses of 3 s and stalled syncs of 4 s caused no copy. A node that was down cost 3.6 s once, a longer pause 10.9 s, and a full side volume 20.1 s.

## Measured

`read --output-dir` of 32 files of 16 MiB from 3 local nodes, one run each on a busy machine, so only counts and CPU times are given.
The node still linked to the target itself:

| | Read from the device | CPU of the nodes | CPU of the client |
|---|---|---|---|
| Download | 512 MiB | 880 ms | 1,102 ms |
| First link | 0 | 60 ms | 71 ms |
| Second link | 512 MiB | 270 ms | 77 ms |

Then 48 files of 32 MiB were imported into 12 groups at 100 MiB/s, while a consumer for each of the 3 nodes subscribed to all groups and saved
every record durably. The counts are those of `/proc/PID/io` for all processes, and of the loopback device of a private network
namespace. Three alternating runs each, on a busy machine:

| Per imported byte | Written | Sent | Read | CPU s/GiB | From the acknowledgement to the last consumer: median, and maximum |
|---|---|---|---|---|---|
| a8ff57eb, downloading | 6.00 | 6.01 | 3.00 | 25.2, 20.4, 16.6 | 135, 193, 423 ms; 190, 801, 732 ms |
| Linking | 3.00 | 3.01 | 0.00 | 5.8, 7.1, 6.1 | 6, 9, 31 ms; 30, 28, 157 ms |

The CPU times also include every other change since a8ff57eb.

`bench --node-consumers` came later. Its consumers start from the acknowledgement, because three subscriptions to all groups would put every small write
through the load generator three more times. Its byte counts are the whole machine's, so they include the file system's journal. A quiet machine, 2fcfed8b and
a8ff57eb in turn, windows of 12 s; MiB/s at the small writes' p99 in ms, and then the p99 until the last consumer has a file:

| Offered, MiB/s | Linking | a8ff57eb, downloading |
|---|---|---|
| 100 | | 93@35, 63@31, 78@32; 0.4, 0.7, 1.5 s |
| 200 | 199@33, 199@33, 199@33; 32, 25, 34 ms | 108@29, 93@35, 44@32; 2.7, 0.8, 4.4 s |
| 400 | 399@29, 384@37, 397@36; 30, 40, 38 ms | |
| Unpaced | 595@26, 519@28, 370@33; 30, 27, 50 ms | 137@30, 61@34, 56@28; 3.0, 5.6, 7.9 s |

The guess was that a lower rate would bring either side inside the bound of 25 ms. It did not: pacing made the linking runs no better, so the target of twice
the goodput inside the bound is not shown. The release's counts are below 6 and 3 where its consumers had not finished at the window's end, and its goodput lags its sent bytes for the same reason.
With the small writes, linking wrote 3.17 and sent 3.12 bytes per imported byte at 200 MiB/s, and at most 3.08 and 3.09 at the higher rates. Subtracting the small-only phase gives 2.82 to 2.95, which is too much:
small writes share more syncs under load.

## What remains

- A consumer that restores the write permission and removes its link has erased both signs of the export. The next link is then unverified,
  and only a read or the scrub finds an alteration.
