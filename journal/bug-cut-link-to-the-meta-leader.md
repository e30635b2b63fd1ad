# One cut link to the meta leader blocked the deletion of a working group

**Found by** an independent model tester of the core. Only the link between the meta leader and a group's leader was cut. Appends worked,
and every deletion of the group failed. Its repairs, moves and default retention stopped too.

**Cause.** Clients' requests are relayed through a second node. Reports and actions are not, so the meta leader had no live leader to ask.

**Fix.** A node that has found no meta leader for 4 s asks another meta replica to reach one. If that works, only its own link is cut, and it
transfers its leaderships until a report succeeds. Relaying reports, actions, probes and checks instead would have made "live" mean two things.

**Cost.** The node counts as down, and loses its replicas after `--dead-after`, as before.

**Test.** `TestGroupIsDeletedAlthoughItsLeaderCannotReachTheMetaLeader`.
