package api

import "time"

// MaxClockSkew is the NodeStatus.clock_skew_ms, in either direction, above which a node's clock is reported as wrong.
const MaxClockSkew = 5 * time.Second
