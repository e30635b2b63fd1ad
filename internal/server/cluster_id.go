package server

// A request may name its cluster (I11). The check precedes every handler, and
// runs once for a stream: a store never changes its cluster.

import (
	"context"
	"net/http"
	"slices"
	"strings"

	"google.golang.org/grpc/metadata"

	"github.com/milvale/sidelog/api"
)

// clusterIDParameter is the alternative to the header api.ClusterIDKey.
const clusterIDParameter = "cluster_id"

var logMethodPrefix = "/" + api.Log_ServiceDesc.ServiceName + "/"

// checkCluster refuses a request unless each of namedIDs is this node's cluster.
func (s *server) checkCluster(namedIDs []string) error {
	for _, text := range namedIDs {
		namedID, err := api.ParseClusterID(text)
		if err != nil {
			return err
		}
		current, err := s.getInstance()
		if err != nil {
			return err
		}
		if ownID := current.node.ClusterID(); ownID == 0 {
			return api.NewNotJoinedError(s.config.Advertise)
		} else if ownID != namedID {
			return api.Refusedf(api.Code_CODE_WRONG_CLUSTER, "node %s belongs to cluster %016x, expected cluster %016x", s.config.Advertise, ownID, namedID)
		}
	}
	return nil
}

// checkRPCCluster also holds a call for a group until the names of the node's groups are checked.
func (s *server) checkRPCCluster(ctx context.Context, method string) error {
	switch current := s.instance.Load(); {
	case current == nil:
	case strings.HasPrefix(method, logMethodPrefix):
		current.placement.WaitForNameCheck()
	case method == api.Cluster_GetNodeStatus_FullMethodName && current.node.ClusterID() == 0:
		return nil // Any cluster's client may watch a node join.
	}
	return s.metrics.countError(s.checkCluster(metadata.ValueFromIncomingContext(ctx, api.ClusterIDKey)))
}

// guardHTTPCluster names this node's cluster in every response, and refuses a request for another.
func (s *server) guardHTTPCluster(next http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if !s.setClusterIDHeader(w) {
			w = &clusterIDWriter{ResponseWriter: w, server: s}
		}
		query, err := parseQuery(r)
		if err == nil {
			err = s.checkCluster(slices.Concat(r.Header.Values(api.ClusterIDKey), query[clusterIDParameter]))
		}
		if err != nil {
			s.guardRequests(func(http.ResponseWriter, *http.Request) error { return err })(w, r)
			return
		}
		next.ServeHTTP(w, r)
	}
}

// setClusterIDHeader returns false if the store is not open or has not joined a cluster.
func (s *server) setClusterIDHeader(w http.ResponseWriter) bool {
	current := s.instance.Load()
	if current == nil || current.node.ClusterID() == 0 {
		return false
	}
	w.Header().Set(api.ClusterIDKey, api.FormatID(current.node.ClusterID()))
	return true
}

// clusterIDWriter sets the header as late as possible, for a request that arrived before the node knew its cluster.
type clusterIDWriter struct {
	http.ResponseWriter
	server *server
}

func (w *clusterIDWriter) WriteHeader(statusCode int) {
	w.server.setClusterIDHeader(w)
	w.ResponseWriter.WriteHeader(statusCode)
}

func (w *clusterIDWriter) Write(data []byte) (int, error) {
	w.server.setClusterIDHeader(w)
	return w.ResponseWriter.Write(data)
}

func (w *clusterIDWriter) FlushError() error {
	w.server.setClusterIDHeader(w)
	return http.NewResponseController(w.ResponseWriter).Flush()
}

func (w *clusterIDWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
