# One cut link to the meta leader blocked the deletion of a working group

**Found by** an independent model tester of the core. Only the link between the meta leader and a group's leader was cut. Appends worked,
and every deletion of the group failed. Its repairs, moves and default retention stopped too.

**Cause.** Clients' requests are relayed through a second node. Reports and actions are not, so the meta leader had no live leader to ask.

**Fix.** A node that has found no meta leader for 4 s asks another meta replica to reach one. If that works, only its own link is cut, and it
transfers its leaderships until a report succeeds. Relaying reports, actions, probes and checks instead would have made "live" mean two things.

A model reviewer then cut only the meta leader's connections to the node, which still finds the leader and has its reports refused.
After 4 s of refusals the node reads the cluster's status, and drains if it is down while at least half of the members are live.
That condition keeps an overloaded or new meta leader from draining every node.

**Cost.** The node counts as down, and loses its replicas after `--dead-after`, as before.

**Tests.** `TestGroupIsDeletedAlthoughItsLeaderCannotReachTheMetaLeader`, `TestGroupIsDeletedAlthoughTheMetaLeaderCannotReachItsLeader`
and `TestRefusedNodeDrainsOnlyInALiveCluster`.
