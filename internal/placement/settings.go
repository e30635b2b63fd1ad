package placement

import (
	"context"
	"slices"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/placement/control"
	"github.com/milvale/sidelog/internal/placement/metapb"
)

// appliedSettings holds the cluster-wide settings that a node last reported to be in effect.
type appliedSettings struct {
	revocationCount int
	retention       *api.Retention
}

// recordSettings runs under the leader's lock.
func (l *leader) recordSettings(request *metapb.ReportRequest) {
	if l.appliedSettings == nil {
		l.appliedSettings = map[uint64]appliedSettings{}
	}
	l.appliedSettings[request.Status.StoreId] = appliedSettings{int(request.RevokedCertificateCount), request.DefaultRetention}
}

// waitUntilSettingsApply returns once every live node applies the catalog's settings.
func (l *leader) waitUntilSettingsApply(ctx context.Context) error {
	return l.waitUntil(ctx, func(c *control.Controller) bool {
		committed := l.service.catalog
		return !slices.ContainsFunc(c.GetStatus().Nodes, func(node *api.NodeStatus) bool {
			applied := l.appliedSettings[node.StoreId]
			isCurrent := applied.revocationCount >= len(committed.RevokedCertificates) && applied.retention.EqualVT(committed.DefaultRetention)
			return node.LivenessUnknown || (node.Live && !isCurrent)
		})
	})
}
