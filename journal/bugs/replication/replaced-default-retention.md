# A replaced default retention truncated

**Found by** an independent model tester of consensus. It paused the meta leader and one other node of five, ran `retention set --keep-all`,
and resumed them. The former default then dropped records, some of which were appended after its replacement.

**Cause.** A node applied the default for 3 s after any answer to its report. The deposed leader answered without asking a quorum, and
the 3 s began at the answer's arrival, however old it was. Reading found three more gaps:

- A new meta leader did not wait for a node that refused its probe, although that node could hold the former leader's lease.
- After keep-all, a limit, and keep-all again, a node's report of the first keep-all counted for the last.
- A stored default of `--max-bytes` gave the definite `retention_limit` without any lease.

**Fix.** The meta leader confirms its term with a quorum before it answers a report. This also covers the discards and the drain state in
that answer. A group's leader plans a truncation first, then asks for a report, and truncates only if the answer has the same default.
So the records were due at a moment at which that default was in effect, and no clock is involved.

The lease remains for one purpose: `retention set` can wait it out, so that a silent node starts no truncation after the command has returned.
It begins when the request is sent, and the group's sequencer checks it. Without it, an append over the default's limit gets `unavailable`.

I did not copy the default into each group's log. `retention set` would write to 20,000 groups, and a group without a majority would
either block it or keep the former default.

**Cost.** One read-index round of the meta group for each report, and one more report a second from a node that has a truncation due.
`retention set` and `cert revoke` take up to 3.5 s after a change of the meta leader if a node is down.

At first (78e756b) an upgraded node took no lease from a meta leader of the previous release. An independent model reviewer showed that a
group under a default `--max-bytes` then filled up and refused appends. The node now has such a leader confirm its term with
`ResolveGroups` before each report. `TestDefaultRetentionAppliesUnderAMetaLeaderOfThePreviousRelease` covers that.

**Tests.** `TestDelayedAnswerOfTheMetaLeaderTruncatesNothing`, `TestDefaultRetentionSurvivesRestartAndCanBeOverridden`,
`TestMetaLeaderWithoutAQuorumAnswersNoReport` and `TestNewDefaultRetentionWaitsForTheLeaseOfAFormerMetaLeader`.
On real processes, `promises.TestAdministrationHoldsWhileTheMetaLeaderFails` failed at 9e0eb49 with each of the seeds 1 to 4.
