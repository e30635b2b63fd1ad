package api

// The values of NodeStatus.UnconfirmedCause.
const (
	UnconfirmedAfterCleanStop  = "clean-stop"
	UnconfirmedAfterReboot     = "reboot"
	UnconfirmedAfterLostWrites = "lost-writes"
)

// ExplainUnconfirmedCause returns a phrase that describes a node which waits for awaitedNodes, and the operator's next step, which needs no meta group.
func ExplainUnconfirmedCause(cause, awaitedNodes string) (description, nextStep string) {
	logWait := ", with replicas that do not vote until they have the logs of " + awaitedNodes
	const startStep = "Start or reconnect the awaited nodes. "
	const markLostStep = startStep + "Name those that will not return, or have lost their store, in one `sidelog node mark-lost ADDRESS...`."
	switch cause {
	case UnconfirmedAfterCleanStop:
		return "restarted after a clean stop, with replicas that do not vote until two witnesses know of the restart (awaiting " + awaitedNodes + ")", markLostStep
	case UnconfirmedAfterLostWrites:
		return "started from files that may lack acknowledged writes" + logWait,
			startStep + "`sidelog node mark-lost` does not end this wait, and ending it can lose acknowledged records: see docs/runbooks/waiting-after-reboot.md."
	default:
		return "rebooted, perhaps from an old copy or disk image" + logWait, markLostStep +
			" If a waiting node's disk was restored from an image, that can lose acknowledged records: start every other node first. " +
			"If one has a damaged replica that it cannot repair, restart each waiting node with --trust-disk (unless its disk was restored from an image)."
	}
}
