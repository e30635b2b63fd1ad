# One boundary around Raft

[A core of our own](raft-core.md) has since replaced the library and its contract tests. The arguments below still hold for the rules that remain.

## Problem

A1: the sweep built a heartbeat by hand, with the leader's commit index. It was right only if two reads of the failure
detector agreed. If a lagging follower reconnected between them, it panicked or applied its divergent tail. Both are
reproduced on the old code: `TestLaggingFollowerThatReconnectsDuringSweepCatchesUp` and
`TestFormerLeaderThatReconnectsDuringSweepAppliesNoUncommittedEntry` (the log forked in 3 of 3 seeds).

The kind is wider: messages were built in six places, nothing checked them, and safety rested on facts about the library
and about timing that nobody had written down.

## Decision

`internal/replica/raftgroup` holds the `RawNode`, its storage and logger, the envelope, its wire form and every shortcut.
`replica` keeps only policy: when to tick, campaign, announce or block. A wrong policy can cost time, but cannot choose
a term, an index or a commit index. `TestNoOtherPackageUsesRaftOrBuildsEnvelopes` enforces the boundary; other packages
may hold `raftpb.Entry` values. Four layers now each stop A1 alone:

1. The keepalive's commit index is `min(commit, match)`, with the match index read from the library.
2. Each input has one value in a turn (`replica/turn.go`; `TestTurnReadsEachStoreOnce`).
3. `checkEnvelope` drops and logs a violation (`TestEachRuleRejectsItsViolation`).
4. The receiver does not trust the index (S3; `TestUnlimitedKeepaliveCommitsOnlyEntriesThatTheLeaderHas`).

| Question | Options | Choice |
|---|---|---|
| A violation in production | Panic, or drop and log | Drop. Loss is always safe, and a deterministic bug would stop many nodes at once. Both simulations and `chaos` fail on the log line. |
| Inputs | Read all at the turn's start, or on first use | On first use. A worker has up to 300 peers, and most turns need two. `Environment` is not embedded in the cache, so a new input does not compile without a method there. |
| Match index | Our copy, or `WithProgress` | The library's. It does not allocate, and appends do not need it. |
| Proposal buffer | A new one each time, or reuse | Reuse, pinned by `TestContractProposalIsCopied`. |
| Dropping the response to a keepalive | Count the responses, or mark the context | A count can drop the wrong response. The mark is compared by content, never leaves the node, and is malformed on the wire. |

Wire version 1 is unchanged: `TestEachKindKeepsItsBytesOfWireVersion1` holds bytes that the encoder of 99022a9 produced.
Only `wire.go` knows that it reuses `RejectHint` and the context's length.

## The check

| Envelope | Rule |
|---|---|
| All | Well formed, from this member. Every commit index and truncation point in it is at most the own commit index. |
| Append, snapshot, heartbeat, keepalive, commit, timeout-now | The sender leads that term, and the term is durable. |
| Append | Its last entry is in the leader's log. |
| Heartbeat, keepalive, commit | Commit index <= the receiver's match index. |
| Vote request, granted vote | Term and vote equal the durable ones. |
| Acknowledgement | The term is the durable one, and the index <= the durable last index. |
| Heartbeat response | It confirms a read only in a term that the sender has reached. |
| Pre-vote, its rejection | A commit term is that of the sender's committed entry, in the sender's present term. |

An envelope whose term, leadership or receiver has gone since it was built is dropped silently. Before, these were sent.
A new kind is refused until it has a rule. The check does not look inside a snapshot; the simulation does.

## Remaining shortcuts

Two facts are used throughout: Raft's safety survives any loss, delay or duplication of messages, and any timing of
elections. Names in the last column are tests in `contract_test.go`, without the prefix `TestContract`.

| | Shortcut | Why it is safe | Library assumptions |
|---|---|---|---|
| S1 | A leader drops an empty append unless it probes (`sendMessage`). | Loss. For progress, the first append and the one after a heartbeat response, rejection or resume always pass. | `LostEmptyAppendsPauseNothing` |
| S2 | `AnnounceCommit` and `SendKeepalive` build heartbeats, and the receiver drops its response. | The library's own heartbeat carries the same `min(match, commit)` and no context is needed. If the library has left the term since the last Ready, its match index is 0. The response is lost; that of a later term is an append response, and is sent. | `HeartbeatCommitIsLimitedToTheMatchIndex`, `MatchIndexRisesOnly...`, `HeartbeatResponseRepeatsTheContext`, `HeartbeatOfEarlierTerm...` |
| S3 | A follower lowers a heartbeat's commit index to its last index, or to 0 unless its last entry has the leader's term. It skips a keepalive that changes nothing (`receiveCommit`). | A lower commit index is always valid, and a skip is loss. A log that ends in term T is a prefix of the log of T's leader (log matching), so this is safe even with a leader of 99022a9. The log may be one Ready behind, but within term T it only grows, and in a later term the library ignores the message. Other logs learn the index from appends. | `FollowerTrustsTheCommitIndexOfAHeartbeat` |
| S4 | `LearnCommit` takes a commit index from a pre-vote or its rejection, through a heartbeat and `ForgetLeader`. | The sender's entry (index, term) is committed, and this log has it, so it has the same prefix. No Ready is pending, so the log is the library's. The member enters the sender's term, which keeps "whatever I know as committed was committed in my term or before". Its vote is kept. It has no leader, so it does not lead. | `HeartbeatAndForgetLeaderKeepTheVoteOfTheTerm` |
| S5 | The gate cuts an append (`CutEntries`), or drops it. | A prefix is an append that the leader could have sent, and commits only through its last entry. | `AppendCommitsOnlyThroughItsLastEntry`, `AppendOfEarlierTermOrBelowCommitStoresNothing` |
| S6 | A resume becomes `ReportUnreachable` and a heartbeat response (`observeFollower`). | Both change only flow control. The follower did send it in this term, so it may count as active. Without a context it confirms no read. | `UnreachableReportAndHeartbeatResponseResend...`, `ReadIsConfirmedOnlyByItsOwnContext` |
| S7 | `StepDown` steps a response of the next term. | A candidate also enters the next term on its own, and this member casts no vote. | `OwnResponseOfLaterTermEndsTheLeadership` |
| S8 | A store without the replica answers heartbeats and rejects appends (`AnswerAsEmptyLog`). | It is checked as a member without state, so it cannot vote, acknowledge or confirm a read. It can keep `CheckQuorum` from deposing a leader, on which no read relies. A tombstone keeps a removed replica ID from starting again. | `RejectionRepeatsASnapshot...` |
| S9 | A snapshot is reported as finished when it is sent. | That moves the next probe, not the match index. | The same |
| S10 | Followers are never ticked; their owner calls `ForgetLeader` and `Campaign`. Leaders are ticked at times. Step-down and watch signals. | Timing only. Reads use ReadIndex and no lease. | `FollowerIgnoresVoteRequestsUntil...`, `LeaderDoesNotAnswerAPreVote` |
| S11 | Heartbeats carry the truncation point. | It is committed, and the receiver drops only entries that it has applied. | None |
| S12 | A snapshot has the configuration of its index, a later state, and its receiver as a learner. A streamed one is held back until its state is here. | The configuration follows the log (R11), and a learner is in no quorum. The state is a function of committed entries, and covered entries are skipped. Holding is delay. | `SnapshotReplacesTheConfigurationOnlyIf...`, `MembershipChangesAtApply...` |
| S13 | A new commit index alone is not written. | The paper's commit index is volatile. Membership changes take effect at apply, and need the index that came with the next change: each entry stores the commit index of its write. Loading raises it to the checkpoint's (R4). | `AppliedIndexAboveCommitPanics` |
| S14 | The incoming message and the proposal buffer are reused. | The library retains neither. | `StepRetainsNeither...`, `ProposalIsCopied` |
| S15 | `Storage.Entries` returns nothing for entries that are applied and evicted. The owner reads them beside the worker, and `SendEntries` offers them while it steps heartbeat responses ([catch-up](catch-up.md)). | The library still builds every append. An empty result gives the empty append that a full window gives, and `Next` stays. Offered entries were applied, so they are committed and equal the log's for as long as it has them, in any term; truncated ones fail with `ErrCompacted` first. They are found by index, and the check compares the last one's term. A piece dies with its leadership, so one read from a later incarnation of the log is never offered. The library's own reads (applying, the scan before a campaign) start after its applied index, which is never below ours. The response is that of S6, but here the follower did not just send it: it can delay `CheckQuorum`, on which no read relies, and only until the follower's window is full. | `EmptyReadSendsOnlyAnEmptyAppend...`, `HeartbeatResponseSendsAShortRead...`, `ApplyingAndCampaigningReadOnlyAfter...` (in `contract_catchup_test.go`) |

One addition to the library: vote requests wait for their write (R1; `VoteRequestsAndAppendsDoNotWaitForTheWrite`).
R2 to R9, R11 and R12 have contract tests too. R10 is about cost and randomness, on which nothing relies.

No shortcut was deleted. S4 was the candidate, but without it two membership scenarios elect no leader.

## Siblings found while writing the arguments

| Fault | Fix | Test |
|---|---|---|
| A Ready's messages were sent before its entries reached the log. A pre-vote in the same turn as an overwriting append paired the new commit index with the overwritten entry's term, and S4 would commit that entry on a receiver that had it. Only `Set.Campaign` can run in such a turn. | The log changes first, and the check compares the term. | `TestPreVoteWaitsForAndNamesTheCommittedEntryThatHasJustArrived` |
| S4 left the member in its older term. The library acknowledges its commit index to any leader that appends below it, even one that lacks that entry (figure 8 of the paper). By my reading such acknowledgements cannot form a majority, but the match index was false. | It enters the sender's term. | `TestCommitIndexIsLearnedOnlyForAMatchingEntryAndWithTheSendersTerm` |
| A follower that has lost acknowledged entries panicked on a heartbeat (R6), and could vote after its restart. | A heartbeat or announcement beyond the log is an `ErrDamaged`, so the store counts as lost (I7). A keepalive is no proof, because 99022a9 can send a wrong one. | `TestHeartbeatBeyondTheLogReportsLostEntries` |

Not fixable here: a follower of 99022a9 trusts a leader of 99022a9, and no receiver can detect that release's wrong commit term.

## Independent review

By a model that wrote none of this code, against the paper (figure 2, sections 5.4 and 6), the thesis (chapter 4, sections 6.4
and 9.6), and `raft.go` and `read_only.go` of v3.7.0. It is a review by reading, except where a test is named. No shortcut
breaks Raft's safety. The faults were in what surrounds them.

| | What I tried to break | Verdict |
|---|---|---|
| S1 | A dropped probe that pauses a follower. Only an append with entries, or a full window, pauses; every response that unpauses also sets `needsProbe`. | Safe |
| S2 | A stale `g.commit` or term with a newer match index. `reset` zeroes the match, and the next leadership needs a Ready first. | Safe |
| S3 | A pending Ready with a snapshot of the same term. `restore` replaces a log only if it lacks the snapshot's entry, so only a log that ends below it. | Safe |
| S4 | A candidate that becomes a follower in its own term and votes again: `reset` keeps the vote of an unchanged term. A member without a vote that forgets a real leader and votes in that term: that leader already has a majority. | Safe |
| S5 | A cut append whose commit index passes the cut (`maybeAppend` takes the minimum). An append that skips the gate by a stale term or commit index: the library's are never lower. | Safe |
| S6, S15 | A made-up heartbeat response that confirms a read: `stepLeader` returns before `recvAck` without a context. In S15 it also sets `RecentActive`, which affects only `CheckQuorum` and snapshots. A short or empty read before unstable entries: `slice` returns it without them. | Safe |
| S7 | A step-down after the library has moved on: ignored. | Safe |
| S8 | A rejection that lowers the match index: `MaybeDecrTo` never does. A vote or a read context: there is none. | Safe |
| S9 | `BecomeProbe` moves only `Next`. | Safe |
| S10 | A delayed timeout-now, step-down or watch. A read in a group of one voter, which the library answers at once: `requestReadIndex` waits for an applied entry of the term. | Safe |
| S11 | A truncation point from a deposed leader, or beyond the applied index. | Safe |
| S12 | A state that goes backwards between two snapshots. A replayed entry that overwrites a later staged key (`PutKey` skips it). A held message with a state from another leader. A snapshot without a state that counts as obsolete by a stale commit index. | Safe for Raft; F1 |
| S13 | A restart that is two membership changes behind. The append with the second carries a commit index that covers the first, also when it is cut or sent by S15. | Safe |
| S14 | The library keeps the pointers `From` and `Term`, which are not reused, and `Context`. | Safe |

The list lacked these:

| | Shortcut | Why it is safe |
|---|---|---|
| S16 | A replica starts with a made-up base: index and term equal to its first configuration's index, with no vote. A founder may start so after membership changes. | All founders make up the same base, and a late start is a delayed one. Two late founders cannot form a stale majority: the first change needed a majority of the founders, which keep their replicas or tombstones. A recovered group's configuration is not an initial one, so it is never created empty. The simulation now creates founders at any time, removed ones too, and no longer excuses a group that lacks one. |
| S17 | A message for a higher replica ID destroys the store's replica. | The sender has applied the addition, which follows the committed removal. |
| S18 | A replica that a snapshot creates starts in the term of the snapshot's base. | That ID has never voted, and the same message raises the term before anything is sent. |
| S19 | A copied store is silent until voters confirm it. | Silence is loss. See F1 and the first open point. |
| S20 | `recover group` commits a whole log by decree. | It makes a new group ID, so no Raft group sees two histories. |
| S21 | A leader reads keys beside the worker, and truncations carry their totals. | Neither touches Raft. A read is overlaid with the records that were unsaved at its start or applied since, and dies with the leadership. Totals are a function of committed entries. |
| S22 | The writer lets other groups overtake a bulk write. | The order within a group holds, which is all that I5 needs. A large value of the node could be overtaken too; it is never bulk now. |
| S23 | A leader trims the producer table by its own memory. | The trim is a committed command, and raises the expired offset as an expiry does, so a doubtful retry is refused. |

### Can a healthy store meet a heartbeat beyond its log?

No. The commit index is at most the match index of term T, which only this replica's acknowledgement in T raises, after its
write. Within T the log never shrinks, and a later term reaches `g.term` in the same Ready as the shorter log.

| Case | Why not |
|---|---|
| A delayed message, or a pending Ready | `TestDelayedCommitIndexBeyondAnOverwrittenLogReportsNothing`. Pending entries and snapshots are not acknowledged yet. |
| A replica that is being created, or a held snapshot | Nothing is acknowledged before the write that installs it. A tombstone keeps an ID from starting again. |
| A leader of 99022a9 | Its announcements use `min(commit, match)` with a match index of that term. Its unlimited heartbeats all decode as keepalives. |
| Many stores at once | Frames have checksums, and the rule has no input but one replica's own acknowledgement. It takes disks that lose synced writes, for which the witnesses give the same verdict. |

It can follow from an earlier violation: two histories under one group ID, after `recover meta` on both sides of a partition
or an undetected image. A bug that raised match indexes would cost every follower's store, so S2's check must stay.

### Findings

Each test failed on its assertion before the fix.

| | Fault | Fix | Tests |
|---|---|---|---|
| F1 | A copy was confirmed by the voters in the snapshot's configuration, which for an untruncated log are the founders. `is_copy` is now permanent, so a node that was once moved could never join a group with two founders gone. It could also join one whose present voters had not confirmed it. | The snapshot and the checkpoint carry the latest configuration, for this check only. | `simulation.TestCopyJoinsAGroupWhoseFoundersAreGone`, `TestCopyThatRestartsBefore...`, `TestCopyJoinsNoGroupWhose...` |
| F2 | Without `store.json`, a `db/` that could not be listed counted as empty and was deleted; an unlistable `side/` lost its retention. | The start fails. | `identity.TestUnlistableDirectoryIsNotTakenForEmpty` |
| F3 | On a full disk, one failed read left the last WAL's torn tail in place. With a newer WAL behind it, Pebble calls that corruption. | The start fails. | `sidestore.TestStartOnFullDiskFailsIfTheLastWALCannotBeRead` |
| F4 | One backup by a clock in the future made `--keep-within` remove every other generation. | Age is measured from the present at the latest. | `backup.TestGenerationFromTheFutureAgesNoOther` |
| F5 | A lost store's directory that could not be removed kept its node from learning addresses and the cluster version. | It is logged and skipped. | `placement.TestFailedDiscardBlocksNeitherAddressesNorTheUpgrade` |

I found nothing in the version gate, revoked names or agreed time. Open, both by reading, and both stated in the docs:

- Three confirmations of five cover every quorum, but a voter that holds an entry need not have witnessed the copy. If only the
  leader was in contact with the store since the copy was made, and is down, the copy passes. Asking all four would silence a
  current copy for good whenever one voter is dead: two faults, against five.
- After `recover meta`, the catalog lacks the groups without a reachable replica, so a lost store's files of those groups are
  discarded. Keeping them needs a command that releases them, since no `group delete` can name them.

### Changed tests

| Test | Verdict |
|---|---|
| `chaos.TestSeededRun` | Weaker. New faults changed its schedule: it no longer reached a power loss of all nodes. It has its former faults again, and the four new ones without a test have one. |
| `matchesView` | Weaker: any default retention passed. Restored. |
| `TestBackupIsIncrementalAndDestroysNothing` | Lost: short files, partial and foreign files, a used and an unused target. Restored in `backup.TestGenerations`. |
| Versions in `directory_test.go` and `handshake_test.go` | Weaker: 8 and 9 are not the next version. Restored. |
| `TestRetryOfExpiredProducerIsRefused`, the membership scenarios, `logstore`'s model | As strict; their mutants are caught. Keeping keys across a snapshot is the new rule, and is compared exactly. |
| `knownStores`, the acknowledgement check, `TestCurrentCopyServesOnlyAfterConfirmation` | As strict or stricter. The check is skipped only on a disk that a scenario replaced. |
| `node.TestRandomFaults` | As strict: a key conflict passes only if the log has that record with other metadata. |
| `chaos`'s rollback | As strict: in 3 of 3 episodes the node's own checks passed, and a peer exposed it. |
| `TestInterruptedCloneIsCompleteOrUnreadable` | A weakness of the test, and no ordering dependency. With the barrier kept and the crash seeds shifted by 5, it missed "partial" in 8 of 10 runs: an image from before a sync may hold the whole write. It now also takes one after each sync, and passed with six shifts and without the barrier. |

## The stricter simulation

After any call of the Host, `racingHost` may change a peer's or the node's own status, the backlog, the clocks, the default
retention or the cluster version, or expire a staged payload. Leaders also send the unlimited keepalives of 99022a9. New
checkers compare commit indexes and restarts with the acknowledgements on the wire. Keys are never pruned in it, and
`Unconfirmed` changes only between turns.

With layers 1 and 2 reverted, it found A1 in 9 of 1,000 seeds: a run has only one or two sweeps. A fault that runs 100
ticks at once made that 18. Races after up to every call gave 25, and I kept the lower rates, since such seeds mostly get
refusals. The mutants `sweep-race` and `unchecked-sweep-race` therefore run 600 seeds.

It raised one wrong alarm (5 of 3,120 seeds): the harness did not see a replica that starts from the snapshot of a deleted
group, so it never removed it, and counted its keys as left over.

The mutant `payload-hold` was caught by the default seeds at one commit and by none of 600 at a later one, so it has a scenario.

At 3d653ed, seeds 500,001 to 520,000 passed in 383 s (52 seeds/s with `GOMAXPROCS=10` on a busy machine), and so did 8,000
others at 487f114. A cluster of real processes that mixed 99022a9 with this code kept equal logs through kills and a truncation.

## Cost

No committed benchmark isolates the core, so I timed a temporary one: three Sets on one goroutine, 1,000 groups, one
256-byte append per entry, without disk. Before and after the move it took 184 allocations and 11,402 bytes per append.
Twelve alternating runs on a busy machine had medians of 33.4 and 34.0 µs, within ranges of 25.7-40.5 and 24.5-41.4. Eight
earlier pairs had the new code slower by 4 to 37%, so a few percent are possible. The check was 0.4% of a profile.
A keepalive that changes nothing no longer allocates (`TestIdleGroupAllocatesNothing`).

After the sweep's rewrite, all three tests still catch `sweep-race`. The run takes 73 s on a shared machine, which includes 600 seeds without the mutation.
