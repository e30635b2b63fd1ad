package api

import "time"

// RouteHeartbeatInterval is the silence after which a WatchRoutes stream sends an empty message.
const RouteHeartbeatInterval = 2 * time.Second

// RoutingKey is the gRPC metadata key and the HTTP header that says what a node
// does with a request that another node must serve.
const RoutingKey = "sidelog-routing"

// The values of RoutingKey.
const (
	// RoutingForward makes the node forward the request. It is the default.
	RoutingForward = "forward"
	// RoutingDirect makes the node refuse it with CODE_NOT_LEADER or CODE_REPLICA_NOT_FOUND, or redirect it over HTTP.
	RoutingDirect = "direct"
)
