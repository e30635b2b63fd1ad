package pb

import "time"

// DefaultRetentionLease is how long a node applies the cluster's default retention after it
// has asked for it. The meta leader waits longer before it acknowledges a new default without that node.
const DefaultRetentionLease = 3 * time.Second
