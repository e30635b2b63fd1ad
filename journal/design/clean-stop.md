# A clean stop as proof

## Problem

A node that died while a zone rebooted left its groups without a leader until [`node mark-lost`](lost-voter.md). The rebooted nodes had stopped
cleanly, so they could have left proof that their disks are current.

## What no protocol can do

Let B stop cleanly, and share a group with A and C. In history 1, B reboots and C dies. In history 2, B's disk is imaged, B starts again, reaches only C and
commits with it; then C dies, and B starts from the image. Every node but C sees the same in both. So if A and B elect in history 1, history 2 must be
impossible: **a start after a clean stop may not act before a second node knows of it**, even on the same mount. Nor may a start from an earlier image,
which could take the place of that start. A timer could only end the proof, and would delay such a start for as long as a reboot may take.

So the price cannot be zero, and the design only makes it as small as possible: any two witnesses. In a cluster of three, those are both other nodes. Such a
cluster can survive a death during a reboot, or during a plain restart, but not both. It keeps the second, which it always had.

## Protocol

1. The last write of a stop lists the **witnesses**: the store's peers outside its zone, each with the last boot ID that it has seen. The first version wrote 0 for a suspected peer, so one late ping cost the proof.
2. A handshake already makes a peer store the start, and refuse every disk that lacks it. A witness **confirms** by accepting one in its recorded boot.
   One that has restarted may be an image itself, and confirms nothing.
3. The disk's next start, and only that, is proved when all witnesses but one have confirmed.
4. A start on the same mount sends no Raft message until two witnesses can no longer confirm: it has met them, the stop knew no boot of theirs, they are declared lost, decommissioned and silent, or another store answers at their address.
   The duty outlasts crashes, and no stop replaces the list until then.
5. Any other start needs reports from a quorum of the other voters, also for the [second proof](../bugs/storage/outdated-copy.md#fix).
6. The proof covers a replica only if it had no doubt at the stop, and every such quorum has two witnesses. So no other voter of 3 may be in the store's zone, and one of 5 may.
7. It covers the replica only while its witness voters, except one, report the configuration of the stop. Reports lag by at most one change, after which every
   quorum still has two witnesses. The stop checkpoints the groups that have moved, because the stored commit index of an idle one does not cover its last change.

A stop writes no list if two witnesses are unreachable, or if the loss of one zone, or of two nodes, would leave fewer than two witnesses. Rule 4 therefore blocks a restart only in a failure
that the cluster is not built to survive. That excludes clusters of 3 and 4, and nodes in the larger zones of a cluster of 2, 2 and 1.

Nothing is sent at the stop, and witnesses keep nothing new. The only new wire field is the zone in the handshake.

The last case of rule 4 came from a test: the only survivor of five, which had stopped cleanly, could not run `recover group` beside four empty nodes. It assumes that a
process which has lost its address to another store does not regain it without a restart. If two running nodes swap an address and back, and the store is restored meanwhile, that fails.

## Which stops leave a record

At first every stop on SIGTERM did. An independent reproduction then failed: of five nodes without zones three were down, and a fourth was restarted without a reboot.
It waited for a second witness, so a group with a running majority had no leader. The release had no such wait.

| Option | Result |
|---|---|
| Every stop | A plain restart depends on two witnesses in every cluster of five, whose operator has asked for nothing. |
| Only under maintenance | No plain restart ever waits, but a zone that is rebooted by `systemctl` loses the proof, and a node's death then needs an operator. |
| Only if the machine is shutting down | A process cannot tell that in a container, and a drained pod looks like a restart. |
| Skip the revocation if the mount and the boot are unchanged | That is history 2 above. The model finds it as `restartRevokesAtOne`. |
| **Chosen:** with `--zone`, or under maintenance | Both are statements of the operator about reboots. With zones, a restart waits only if at most one of at least four peers outside the zone is reachable, which takes more than the loss of a zone. Without them, only the start that follows a reserved stop can wait. |

The model needs no new rule: a stop without a record is its step "crash", which it takes in every state, so it already mixes both kinds of stop. It was run again with the counts below.

A cold start that is gated on `/readyz` took 15 s for a node whose other voter awaited a witness. A replica without a leader now counts for only 5 s if one of its voters is down.

## Model

`internal/testing/models/clean_stop_test.go` visits every state of one store and up to five peers. The store crashes or stops at any step, every content that its disk has
had can be restored, and any peer can be restored to an image that has seen nothing.

| Other voters, further witnesses | Starts | States |
|---|---|---|
| 2, 2 | 3 | 15,677 |
| 4 with one in the store's zone, 1 | 3 | 49,258 |
| 2 with one in the store's zone, 3 | 3 | 41,972 |
| 2, 1 | 4 | 409,694 |
| 2, 2; run once, since it is slow | 4 | 936,759 |
| 4 with one in the store's zone, 1; run once | 4 | 3,405,559 |

Removing any of eight rules gives a counterexample, and a further test enumerates the quorums of rule 7. The model has one group and a fixed set of witnesses. It has no
declaration of loss and no restored memory. With a fixed set, "no stop replaces the list" is redundant, because a stop that writes one has reached two witnesses.
The first version restored peers at any step, and ran out of 12 GB. A restore matters only just before a handshake that the peer would refuse.

`node/clean_stop_random_test.go` restores real stores while their group moves. Uniformly random partitions found no mutant in 120 seeds. With one voter that alone
gets the records, and is cut off before the last restore, 100 seeds find the mutants of rules 2, 3 and 4.

`node/clean_stop_test.go` has a test and a mutant for each rule on real stores, and `chaos` has the fault `rollback-clean-stop`.

## Options

| Option | Why not |
|---|---|
| Tokens that three witnesses hold in memory, with majorities (the first model, 2.25 million states) | A plain restart needed two of three particular nodes, and a rebooted node could not join a leader while a voter was down. It also needed a deposit, a query and seven rules. The handshake already is a token that can be used once. |
| Witnesses in the store's own zone | They reboot with it. Proving each other is circular: a zone can be restored from snapshots as a whole. |
| Only the peers that run at the stop as witnesses | After five nodes stop in turn, the second would need two of the last three. A cold start of the first three would hang. |
| An entry that names the start, instead of rule 5 | It would let a rebooted voter of 3 join across a cut link to the other follower, which is all that rule 5 takes away. But followers would store positions that the store has not checked, and overwrite evidence. |
| Treat every start after a clean stop as unproved | Each restart would write a value per replica, and every later replica of the store would need reports. |
| Tolerate a dead host with several nodes | Each further witness that a proof may lack is one more that a restart needs. Such a death still takes `node mark-lost`. |
