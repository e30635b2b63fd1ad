package replica

// electionGuard is unused, because a start finds every acknowledged frame (segmentlog/tail.go).
type electionGuard struct{}
