package server

import (
	"cmp"
	"context"
	"net/http"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/memory"
	"github.com/milvale/sidelog/internal/rpc"
)

func handleListGroups(c *call) error {
	request := &api.ListGroupsRequest{Prefix: c.parseString("prefix"), After: c.parseString("after")}
	if err := c.authorize(api.Cluster_ListGroups_FullMethodName, request); err != nil {
		return err
	}
	if err := reserveReport(c.request, groupListBytes, memory.PriorityBulk); err != nil {
		return err
	}
	ctx, cancel := c.newContext()
	defer cancel()
	page, err := c.placement.ListGroups(ctx, request)
	if err != nil {
		return err
	}
	groups := make([]object, len(page.Routes))
	for index, route := range page.Routes {
		groups[index] = encodeRoute(route)
	}
	writeJSON(c.writer, http.StatusOK, object{"groups": groups, "next_page": page.NextPage, "catalog_version": page.CatalogVersion})
	return nil
}

func handleCreateGroup(c *call) error {
	request := &api.CreateGroupsRequest{Groups: []string{c.group}, Like: c.parseString("like"), Placement: c.parsePlacement("auto")}
	if replicaCount := c.parseOptionalUint("replicas"); replicaCount != nil {
		if *replicaCount != 3 && *replicaCount != 5 {
			c.recordParseError("invalid replicas %d: expected 3 or 5", *replicaCount)
		}
		request.ReplicaCount = uint32(*replicaCount)
	}
	version := c.parseUint("catalog_version")
	if err := c.authorize(api.Cluster_CreateGroups_FullMethodName, request); err != nil {
		return err
	}
	ctx, cancel := c.newContext()
	defer cancel()
	route, err := getSingleRoute(c.placement.CreateGroups(rpc.WithIncomingCatalogVersion(ctx, version), request))
	if err != nil {
		return err
	}
	writeJSON(c.writer, http.StatusOK, encodeRoute(route))
	return nil
}

func handleDeleteGroup(c *call) error {
	request := &api.DeleteGroupRequest{Group: c.group, GroupId: c.groupID, Force: c.parseBool("force")}
	version := c.parseUint("catalog_version")
	if err := c.authorize(api.Cluster_DeleteGroup_FullMethodName, request); err != nil {
		return err
	}
	ctx, cancel := c.newContext()
	defer cancel()
	if _, err := c.placement.DeleteGroup(rpc.WithIncomingCatalogVersion(ctx, version), request); err != nil {
		return err
	}
	writeJSON(c.writer, http.StatusOK, object{"group": c.group, "deleted": true})
	return nil
}

func handleGetGroup(c *call) error {
	request := &api.GetGroupRequest{Group: c.group, Consistency: c.parseConsistency()}
	return routeStatusRequest(c, api.Log_GetGroup_FullMethodName, request, c.log.GetGroup)
}

func handleTruncate(c *call) error {
	truncate := &api.Truncate{BeforeOffset: c.parseRequiredUint("before"), Force: c.parseBool("force")}
	return c.executeCommand(&api.CommandRequest{Command: &api.CommandRequest_Truncate{Truncate: truncate}})
}

func handleSetCursor(c *call) error {
	cursor := &api.SetCursor{Name: c.parseCursorName(), AtSnapshot: c.parseBool("at_snapshot"), Rewind: c.parseBool("rewind")}
	if !cursor.AtSnapshot {
		cursor.Offset = c.parseRequiredUint("offset")
	}
	return c.executeCommand(&api.CommandRequest{Command: &api.CommandRequest_SetCursor{SetCursor: cursor}})
}

func handleDeleteCursor(c *call) error {
	cursor := &api.DeleteCursor{Name: c.parseCursorName()}
	return c.executeCommand(&api.CommandRequest{Command: &api.CommandRequest_DeleteCursor{DeleteCursor: cursor}})
}

func handleFence(c *call) error {
	fence := &api.Fence{Epoch: c.parseEpoch(), Token: c.parseUint("token")}
	return c.executeCommand(&api.CommandRequest{Command: &api.CommandRequest_Fence{Fence: fence}})
}

func handleSeal(c *call) error {
	return c.executeCommand(&api.CommandRequest{Command: &api.CommandRequest_Seal{Seal: &api.Seal{Epoch: c.parseEpoch()}}})
}

func handleSetRetention(c *call) error {
	return c.executeCommand(&api.CommandRequest{Command: &api.CommandRequest_SetRetention{SetRetention: &api.Retention{
		UseClusterDefault: c.parseBool("use_cluster_default"),
		TruncateConsumed:  c.parseBool("truncate_consumed"),
		MaxBytes:          c.parseUint("max_bytes"),
		DropOldest:        c.parseBool("drop_oldest"),
		MaxAgeMs:          c.parseUint("max_age_ms"),
	}}})
}

func handleSetPlacement(c *call) error {
	request := &api.CommandRequest{Command: &api.CommandRequest_SetPlacement{SetPlacement: c.parsePlacement("")}}
	request.SettingVersion = c.parseOptionalUint("setting_version")
	return c.executeCommand(request)
}

func (c *call) parsePlacement(defaultLabel string) (placement api.Placement) {
	if err := placement.UnmarshalText([]byte(cmp.Or(c.parseString("placement"), defaultLabel))); err != nil {
		c.recordParseError("%s", api.AsError(err).Message)
	}
	return placement
}

func (c *call) executeCommand(request *api.CommandRequest) error {
	request.Group = c.group
	if request.GetSetCursor() != nil || request.GetDeleteCursor() != nil || request.GetSetRetention() != nil {
		request.SettingVersion = c.parseOptionalUint("setting_version")
	}
	return routeStatusRequest(c, api.Log_Execute_FullMethodName, request, c.log.Execute)
}

// routeStatusRequest authorizes request as method, runs handle on the node that serves it, and writes the group's status.
func routeStatusRequest[Request groupRequest](c *call, method string, request Request, handle func(context.Context, Request) (*api.GroupStatus, error)) error {
	if err := c.authorize(method, request); err != nil {
		return err
	}
	return c.route(routedOperation{attempt: func(groupID uint64) error {
		ctx, cancel := c.newContext()
		defer cancel()
		pinGroup(request, groupID)
		status, err := handle(ctx, request)
		if err == nil {
			writeJSON(c.writer, http.StatusOK, encodeGroupStatus(status))
		}
		return err
	}})
}
