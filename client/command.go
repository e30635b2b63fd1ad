package client

import (
	"context"
	"math"

	"github.com/milvale/sidelog/api"
)

// Truncate drops the records below beforeOffset. Without force it is refused if
// a cursor or the latest snapshot needs them.
func (g *Group) Truncate(ctx context.Context, beforeOffset uint64, force bool) (*api.GroupStatus, error) {
	return g.execute(ctx, &api.CommandRequest{Command: &api.CommandRequest_Truncate{
		Truncate: &api.Truncate{BeforeOffset: beforeOffset, Force: force}}})
}

// Skip makes toOffset the first and next offset of a group that holds no records.
// It changes nothing if the first offset is at least toOffset.
func (g *Group) Skip(ctx context.Context, toOffset uint64) (*api.GroupStatus, error) {
	return g.execute(ctx, &api.CommandRequest{Command: &api.CommandRequest_Skip{Skip: &api.Skip{ToOffset: toOffset}}})
}

// SetCursor creates a cursor or advances it to offset, the next record that its
// consumer needs. It never moves a cursor backwards.
func (g *Group) SetCursor(ctx context.Context, name string, offset uint64) (*api.GroupStatus, error) {
	return g.setCursor(ctx, &api.SetCursor{Name: name, Offset: offset})
}

// RewindCursor is SetCursor that also moves a cursor backwards.
func (g *Group) RewindCursor(ctx context.Context, name string, offset uint64) (*api.GroupStatus, error) {
	return g.setCursor(ctx, &api.SetCursor{Name: name, Offset: offset, Rewind: true})
}

// SetCursorAtSnapshot sets a cursor to the first offset that the latest snapshot
// does not cover, or to the first offset if there is no snapshot. The returned
// status locates that snapshot, which the cursor protects from truncation.
func (g *Group) SetCursorAtSnapshot(ctx context.Context, name string) (*api.GroupStatus, error) {
	return g.setCursor(ctx, &api.SetCursor{Name: name, AtSnapshot: true, Rewind: true})
}

// DeleteCursor removes a cursor.
func (g *Group) DeleteCursor(ctx context.Context, name string) (*api.GroupStatus, error) {
	status, err := g.changeSetting(ctx, &api.CommandRequest{Command: &api.CommandRequest_DeleteCursor{
		DeleteCursor: &api.DeleteCursor{Name: name}}})
	if wasRemovedByEarlierAttempt(err, api.Code_CODE_NOT_FOUND) {
		return g.GetStatus(ctx, ReadOptions{})
	}
	return status, err
}

// Fence raises the writer epoch to epoch, or by one if epoch is 0. Afterwards
// only appends made WithEpoch(status.Epoch) are accepted.
func (g *Group) Fence(ctx context.Context, epoch uint64) (*api.GroupStatus, error) {
	if epoch != 0 {
		return g.execute(ctx, &api.CommandRequest{Command: &api.CommandRequest_Fence{
			Fence: &api.Fence{Epoch: epoch, Token: generateID()}}})
	}
	// Each request names its epoch, so that a delayed attempt cannot shut out a later writer.
	for isUnknown := false; ; {
		status, err := g.GetStatus(ctx, ReadOptions{})
		if err != nil {
			return nil, withOutcome(err, isUnknown)
		}
		if status.Epoch == math.MaxUint64 {
			return nil, withOutcome(api.Refusedf(api.Code_CODE_FENCED, "group %q is at the highest writer epoch %d", g.name, status.Epoch), isUnknown)
		}
		if status, err = g.Fence(ctx, status.Epoch+1); err == nil {
			return status, nil
		}
		if isUnknown = isUnknown || hasUnknownOutcome(err); api.GetCode(err) != api.Code_CODE_FENCED {
			return nil, withOutcome(err, isUnknown)
		}
	}
}

// Seal ends the log for good. epoch must be the group's writer epoch.
func (g *Group) Seal(ctx context.Context, epoch uint64) (*api.GroupStatus, error) {
	return g.execute(ctx, &api.CommandRequest{Command: &api.CommandRequest_Seal{Seal: &api.Seal{Epoch: epoch}}})
}

// SetRetention says what the group truncates automatically.
func (g *Group) SetRetention(ctx context.Context, retention *api.Retention) (*api.GroupStatus, error) {
	return g.changeSetting(ctx, &api.CommandRequest{Command: &api.CommandRequest_SetRetention{SetRetention: retention}})
}

// SetPlacement says what may move the group's replicas. Balancing follows it within about a second, and finishes a move that has begun.
func (g *Group) SetPlacement(ctx context.Context, placement api.Placement) (*api.GroupStatus, error) {
	return g.changeSetting(ctx, &api.CommandRequest{Command: &api.CommandRequest_SetPlacement{SetPlacement: placement}})
}

func (g *Group) setCursor(ctx context.Context, command *api.SetCursor) (*api.GroupStatus, error) {
	return g.changeSetting(ctx, &api.CommandRequest{Command: &api.CommandRequest_SetCursor{SetCursor: command}})
}

// changeSetting is execute for a request whose delayed or repeated attempts must not undo a later request.
func (g *Group) changeSetting(ctx context.Context, request *api.CommandRequest) (*api.GroupStatus, error) {
	for {
		status, err := g.GetStatus(ctx, ReadOptions{})
		if err != nil {
			return nil, withOutcome(err, false)
		}
		request.SettingVersion = status.SettingVersion
		if status, err = g.execute(ctx, request); !api.AsError(err).GetSuperseded() || hasUnknownOutcome(err) {
			return status, err
		}
	}
}

func (g *Group) execute(ctx context.Context, request *api.CommandRequest) (*api.GroupStatus, error) {
	request.Group, request.GroupId = g.name, g.id
	return g.observeStatus(callLog(ctx, g.client, g.newLeaderRouter(), controlConnection, api.LogClient.Execute, request))
}

// observeStatus learns from a response and passes it on.
func (g *Group) observeStatus(status *api.GroupStatus, err error) (*api.GroupStatus, error) {
	if err != nil {
		return nil, err
	}
	storeMax(&g.firstOffset, status.FirstOffset)
	storeMax(&g.nextOffset, status.NextOffset)
	if status.Leader != "" && status.Term >= g.term.Load() {
		storeMax(&g.term, status.Term)
		g.setRoute(status.Replicas, status.Leader)
	}
	return status, nil
}
