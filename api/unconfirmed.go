package api

// UnconfirmedReplicasStep is the operator's next step for NodeStatus.UnconfirmedReplicaCount. It needs no meta group.
const UnconfirmedReplicasStep = "Start or reconnect the awaited nodes. If one will not return, has lost its store, or has a damaged replica that it cannot repair, restart each waiting node with --trust-disk " +
	"(if it has that flag already, first once without it). That can lose acknowledged records only if the directory is an old copy or disk image, or an earlier release left its last write damaged."
