package api

// UnconfirmedReplicasStep is the operator's next step for NodeStatus.UnconfirmedReplicaCount. It needs no meta group.
const UnconfirmedReplicasStep = "Start or reconnect the awaited nodes. If one will not return, has lost its store, or has a damaged replica that it cannot repair, stop each waiting node, remove the line \"is_copy\" " +
	"from store.json in its data directory, and start it. That can lose acknowledged records only if the directory is an old copy or disk image, or an earlier release left its last write damaged."
