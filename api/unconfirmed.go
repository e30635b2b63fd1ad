package api

// UnconfirmedReplicasStep is the operator's next step for NodeStatus.UnconfirmedReplicaCount. It needs no meta group.
const UnconfirmedReplicasStep = "Start or reconnect the awaited nodes. Name those that will not return, or have lost their store, in one `sidelog node mark-lost ADDRESS...`. " +
	"If a waiting node's disk was restored from an image, that can lose acknowledged records: start every other node first. " +
	"If one has a damaged replica that it cannot repair, restart each waiting node with --trust-disk " +
	"(unless its disk was restored from an image). A node that still waits has evidence of lost writes, so ending that wait can lose acknowledged records: see docs/runbooks/waiting-after-reboot.md."
