# Simulation

**Problem.** `replica.Set` is deterministic, but Pebble and the side store have goroutines and timers, and the transfer
code selects between channels. A failing seed must replay, and 100,000 seeds must be affordable.

**Decision.** One goroutine runs an event queue inside a `synctest` bubble, and calls `synctest.Wait` before every
event, so the stores' own goroutines only run in between. The transfer code is left out, untried: its concurrent
forwarders would reorder events. The harness copies payloads between real side stores instead. The checkers use only
exported methods, so they survive changes inside `replica`. They learn each entry from the first replica that applies
it, by reading that node's main store before the turn's writes are committed.

The first version did not replay: six runs of 30 seeds gave six traces. Pebble unlinks obsolete files in the
background, so the number of unsynced directory changes varied, which shifted the random choice of whether a torn WAL
record survives. The harness now syncs Pebble's directory before it builds a crash image. Six runs of 150 seeds then
gave identical traces.

## Bugs found

None broke a safety property. Convergence after *all* faults end found none either; the first three needed the stricter
check that a group takes writes while one node stays down. Seeds refer to the commit before each fix.

| Found by | Bug | Fix |
|---|---|---|
| Seed 217 | Placement destroyed a removed voter while only the leader knew that the removal was committed. When that leader failed, the other two still needed 3 of 4 votes. Losing that one disk would have stopped the group for good. | A voter is demoted first. Whoever stores the removal entry also stores a commit index that covers the demotion. |
| 5 of 14,400 seeds | The demoted replica had the longest log, so it refused every candidate that still counted its vote, and could not campaign itself. | Its pre-vote rejection carries its commit index and that entry's term. The candidate commits up to there and applies the demotion. |
| Seed 37749 | The mirror case: a promoted replica had the longest log, but had not learned that its promotion was committed. It refused every candidate and did not campaign. | Pre-vote requests carry the commit index too. |
| Scenario | Two followers filled up with one batch in flight. That batch could not commit, so neither could the truncation behind it. | A full follower takes an entry into its reserve if it is still uncommitted after two probes. |
| Scenario | A full follower got no heartbeat, and so no truncation point, until the next 10 s sweep. | A new truncation point causes one heartbeat if a follower is blocked. |
| Scenario | It ignored for good a truncation point inside the entry that it had refused. | It truncates up to its own applied offset. |
| Scenario | A follower kept waiting for the fetch of a payload that the leader had truncated, and got no snapshot until that fetch ended. | A heartbeat whose truncation point covers the refused entry unblocks it. |
| 2 of 39,000 seeds | A deposed leader that refused an entry and resumed in the same turn sent the signal to itself. The decoder rejects that envelope. | `resume` first brings the term and leader up to date. |

## The long run

Seeds 1 to 100,000 ran once, in about 14 minutes on 12 processes of a busy 32-core machine: 7.0 million acknowledged
appends, 427,000 power losses (60,000 inside a commit), 138,000 kills, 550,000 elections and 141 million envelopes.
Seeds 1 to 43,750 ran at 194e1b3, and two failed: 37749 (above) and 21231 (the quiet check, below). The other 56,250
ran with both fixes, which are in 065ae53, and all passed. So did those two seeds, and a repeat of 30,750 of the first ones.

## Known and not fixed

- A member that missed its group's creation cannot vote. Placement repeats the creation only while the group has its
  first configuration; after that, the missing replica counts as a failure until a leader initialises it. A vote
  without a replica was not tried: 8949090 shows how such a member can help elect a leader that lacks records.

## Wrong alarms

These failures were faults of the harness. Its controller did not repeat a missed creation, and later repeated one for
a deleted group. It ignored the side store's `OnFatal`. One fault outlived the end of the faults. It delivered
envelopes to suspected peers, which the transport drops; a leader that could send but not receive then kept its
followers for more than 3 s. The vote checker assumed that votes leave in term order, but one write can release an old
vote request after a newer vote. The quiet check could begin between a heartbeat and its response.

A checker can also hide code: the follower read after every turn made each follower count as serving readers, which
disabled the lazy announcement of commits. One seed in five, and one scenario, now omit that read.

## Whole nodes

**Problem.** The simulation above replaces `node`, `transfer`, `transport` and the log writer, which hold most of the
goroutines. `sidelog chaos` runs them, but in real time, and its failures do not replay.

**Decision.** Three real nodes run in one `synctest` bubble (bfd1a8b). All requests and faults are drawn before the run,
so no outcome changes a later draw. That alone does not replay, because Go's scheduler makes random choices.
`internal/simulation/replay` (bc7b059) removes them with `go test -overlay` on the standard library: map seeds, `select`,
simultaneous timers, preemption, mutex starvation mode and the order of context cancellation. It runs one seed per
process, on one processor and without a collector. The edits depend on the Go version; `TestEditsMatchTheRuntime` fails
when one no longer applies. Without a collector most CPU time goes to page faults (27 minutes user and 67 system for
1,500 seeds on a busy machine), and one processor never runs two goroutines at once. Long runs therefore use both modes.

A power loss takes the crash image and lets the old process run on with its output discarded, since a goroutine cannot
be killed. A WAL rotation is never delayed: it holds a mutex, and virtual time stops while a goroutine waits for one.

| Bug | Fix |
|---|---|
| A superseded fetch could claim the payload again before the upload that superseded it ran, without end. Seeds hung. | The claim is handed to the waiting upload (47a0870). |
| Pebble panicked on its own goroutine when a WAL rotation failed. | The error stops the store instead (b1f7f96). |
| `Transport.Close` did not wait for the goroutines that close pooled bulk connections: 7 of 2,000 seeds under `go test`, and none under `replay`. | Those closes are tasks of the transport. |

### Seeds run

All on 8 cores of a busy 32-core machine, at successive commits. No seed broke a safety property.

| Mode | Seeds | Commits | Failures |
|---|---|---|---|
| `replay` | 1 to 5,000 and 6,001 to 7,000 | f6f5644 to c111090 | 0 |
| `go test` | 5,001 to 6,000 and 7,001 to 8,000 | a1e7f4d, c111090 | 7, all the open connection above |
| `go test`, with that fix | 5,001 to 6,000 and 9,001 to 12,000 | 48fffd9 to 92ecb88 | 0 |

Seeds 1 to 1,500 ran before the fault layer could reach spare files. I first ran only `replay`, assuming that a mode
that replays finds as much; its single processor hid the only bug. A run of 100 seeds with `-race` timed out after
10 minutes and about 50 seeds, without a race report.

## The replica simulation after the speed work

Seeds 200,001 to 210,000 at bb0ecc6 had 4 failures, all of the quiet check, which the default 120 seeds had missed.
Since 52e2c1b a sweep sends its own heartbeats, and if one follower needed Raft's, the others got both. With the fix
(a1e7f4d), seeds 210,001 to 240,000 passed, the last 10,000 at 6fcb960 with the skip command in the workload. At
bb0ecc6 the mutation runner caught all 16 mutants.

## A mutex froze virtual time

Two of 2,000 whole-node seeds hung at d9b696f. The revocation of a download waited for a `sync.RWMutex` that a read on a stalled
disk held. `synctest` advances time only when every goroutine is durably blocked, which a mutex does not count as, so the stall never
ended. A real node would have continued with the disk. 8691372 waits on a `WaitGroup` instead, and 3,500 seeds passed, those 2,000
included.

## A seed that did not replay

`TestSeedReplaysExactly` failed on seed 3 in about half of its runs once checkpoints were padded. While a disk fault is armed, no
checkpoint precedes a crash point, so Pebble's WAL may or may not have been written in the background. All dirty files drew from
one generator, so that decided whether the segment's last frame survived. Each file now has its own generator, seeded by its name.
The distribution of outcomes is unchanged, but every seed's crash images differ from before.

## The replay command is gone

`simulation/replay` patched Go's runtime, so it had to follow every Go release. In 6,000 seeds it found nothing, and it
missed the one bug that `go test` found. Commit 32404be removed it, with the trace hash that only it compared.

At commit ddd315f, 4,000 seeds of the replica simulation passed (0.2 s of CPU each), and 500 of the whole-node
simulation (1.5 s each).
