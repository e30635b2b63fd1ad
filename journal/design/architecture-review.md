# Review: one append and one import, guided by the architecture page

## Problem and method

Issue 13 asks whether a newcomer can follow a write from the socket to the disk with `docs/internals/architecture.md` as the only guide. The
reviewer had written none of the code and read no other page first. The review followed one small append and one import, on the leader
and on a follower, and noted each point where the next file had to be searched for, or a name or comment had to be decoded.

The order of the steps on the page was right on both paths. The review found no fault in the code's behaviour.

## The page

| Finding | Change |
|---|---|
| The page and the comments cite I4, I5 and I10, but nothing said what these are. | A link to the invariants |
| *Payload*, *manifest*, *envelope*, *staged* and *pin* are in most files of the paths, and were not defined. The page said "reference" for what the code calls a manifest; in the code a reference is a row of the main store. | Defined at first use |
| The follower's side of an append was one sentence without a file. | A step: `transport/frames.go`, `ReceiveFrame`, the gate |
| The gate appeared only under imports, although every append passes it. | Named in that step |
| Nothing led from a proposal to a write. `raftgroup/ready.go` does that, and enforces I5. | Named |
| "Sends Raft's messages, and submits its writes" was the reverse of `finishTurn`, and hid that the leader sends before its own sync. | Corrected |
| `Node.Append` is not in `node/worker.go`, and the checks are not in `replica/proposal.go`. | `node/append.go`, `replica/append.go` |
| "One entry for everything that is queued" is wrong above `maxEntryBytes`. | 256 KiB per entry |
| Authorization, the memory charge and forwarding were missing from step 1. | Added |
| The path ended at the log writer, two files before the sync. | `logstore/write.go`, `segmentlog/commit.go` |
| It did not say when a follower applies an entry. | `replica/commit.go` |
| An import has a check before its data, a wait for admission, and a `commit` message from the client. All three were missing. | Added |
| A large record in a plain `Append` call also becomes an upload. | Added |
| "Staged bytes survive a leader change" omitted its conditions: a grace period, and the same upload ID. | Added |

## One owner for an unfinished file

Two types were named `stagedFile`. The one in `transfer` wrapped `sidestore.Writer`, which contains the other. It had no lifetime of its
own: `transfer.claim` pointed to it, read its counters and aborted its writer, while the callers passed both and finished through the wrapper.

| Option | Result |
|---|---|
| Rename the wrapper | Leaves two owners |
| Move its window and permits into `sidestore.Writer` | Rejected unbuilt: they bound the network's buffers, which the side store does not know |
| Move its fields into `claim` | Chosen: one type fewer, and `createFile`, `finishFile` and `release` act on one object |

Now `node.Upload` owns the client's request, and `claim` owns the file on each node. Uploads on the leader, uploads on a follower and
fetches all end in `claim.finishFile`, which calls the `sidestore.Writer.Finish` that the crash tests use.

## Names and comments

| Before | After | Why |
|---|---|---|
| `resume` | `requestProbe` | It asks the leader to resend. |
| `markProposed`, `answerProposed` | `decideProposals`, `finishDecidedProposals` | The first ran when an entry was applied, not proposed. |
| `sequencer.members` | `entryProposals` | It shadowed `replica.members`, the group's members. |
| `Writer.unlinked` | `linkQueue` | Elsewhere in the storage code, unlinked means deleted. |
| `limitTurn`, `hasRoom` | `flushTurnIfFull`, `inboxDrained` | The second is a condition variable, not a flag. |
| `isOnProbation`, `maxProbationLag` | `wasRecentlyExcluded`, `maxLagAfterExclusion` | Metaphor |
| `finish`, `enqueue`, `deliver`, `decide`, `update`, `Stores`, `Duplicate` | A verb and a noun | Vague |

Stale comments: the log writer still described "one WAL sync" and "one Pebble batch", although it commits to the segment log, and an
upload took a record "of any size". Riddles such as "a refusal for lack of space is kept until the record proves to be large" and
"keeps the clock off the per-request path" now name their fields and conditions.

Not changed: one-word methods whose receiver is the noun (`permit.Release`, `gate.tick`), `victim`, which is the usual term in
log-structured storage, and `worker.post`, `Set.submit` and `replica.publish`. Outside the two paths, comments were only searched for a
list of everyday words, not read.

## Repeated code

A search for runs of 6 equal or same-shaped lines, without imports and constants, found 47 pairs in 581 product files. One was a true
twin: the JSON fields of an imported and of a failed file. Most others are command declarations. `progressClock` and the CLI's `watchdog`
share one getter, but only the watchdog has a timer. Reading found three shorter twins, now merged: the order of nodes (twice), the
inline size of a batch (three times), and whether a node's status is that of a member (three times).

## Status and archives

The status page already listed unhealthy nodes first, and `sidelog status` did not. Both now call `overview.ListUnhealthyFirst`.

The manual links to `journal/`, `examples/` and a few source files. Removing the links would lose the thresholds and figures that moved
there, and there is no public URL to point to. So `scripts/release` follows the links and adds those files. An unpacked archive had no
broken relative link.
