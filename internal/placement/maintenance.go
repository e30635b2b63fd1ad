package placement

import (
	"context"
	"slices"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/placement/control"
)

// SetMaintenance reserves nodes for a stop, or ends their reservation.
func (s *Service) SetMaintenance(ctx context.Context, request *api.SetMaintenanceRequest) (*api.SetMaintenanceResponse, error) {
	if err := request.Validate(); err != nil {
		return nil, err
	}
	return runChangeOnLeader(ctx, s, request, (*leader).setMaintenance, api.ClusterClient.SetMaintenance)
}

// setMaintenance checks the voters' health without the lock. The step that reserves
// therefore checks again, for a concurrent reservation and for a membership change.
func (l *leader) setMaintenance(ctx context.Context, request *api.SetMaintenanceRequest) (*api.SetMaintenanceResponse, error) {
	err := l.prepare(ctx)
	if err != nil {
		return nil, err
	}
	ttl := time.Duration(request.TtlMs) * time.Millisecond
	var storeIDs, reservedIDs []uint64
	l.inspect(func(c *control.Controller) {
		if storeIDs, err = c.SelectStores(request); err == nil && ttl > 0 {
			reservedIDs, err = c.ListReservedStores(), c.CheckReservable(storeIDs)
		}
	})
	if err != nil {
		return nil, err
	}
	if ttl > 0 {
		if reason, err := l.findStopRisk(ctx, storeIDs); err != nil {
			return nil, err
		} else if reason != "" {
			return nil, api.Refusedf(api.Code_CODE_CONFLICT, "the nodes are not safe to stop: %s", reason)
		}
	}
	response := &api.SetMaintenanceResponse{}
	return response, l.update(ctx, func(c *control.Controller) error {
		if ttl > 0 {
			for _, storeID := range c.ListReservedStores() {
				if !slices.Contains(reservedIDs, storeID) && !slices.Contains(storeIDs, storeID) {
					return api.Refusedf(api.Code_CODE_CONFLICT, "another request has just reserved node %s", c.GetAddress(storeID))
				}
			}
			if err := c.CheckReservable(storeIDs); err != nil {
				return err
			}
		}
		for _, storeID := range storeIDs {
			isInEffect := (l.service.catalog.Stores[storeID].GetMaintenanceDeadlineUnixMs() != 0) == (ttl > 0)
			if err := l.checkChange(ctx, settingKey{storeID: storeID}, isInEffect); err != nil {
				return err
			}
		}
		for _, storeID := range storeIDs {
			l.pendingRounds[settingKey{storeID: storeID}] = l.plannedRound + 1
		}
		response.Nodes = c.SetMaintenance(storeIDs, ttl)
		return nil
	})
}
