package placement

import (
	"context"
	"time"

	"google.golang.org/grpc"

	"github.com/milvale/sidelog/api"
)

// cutLinkTimeout is longer than an election of the meta group.
const cutLinkTimeout = 4 * time.Second

// drainIfCutOff hands this node's leaderships over if it reaches the meta leader only through another node.
// Deletions, repairs, moves and the default retention need a group leader that reports. The next response ends the drain.
func (r *reporter) drainIfCutOff(ctx context.Context) {
	if r.isDraining || r.locator.getOutage() < cutLinkTimeout {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	err := r.relayToLeader(ctx, api.Refusedf(api.Code_CODE_NOT_LEADER, "no relay"), func(ctx context.Context, channel *grpc.ClientConn) error {
		return r.confirmLeader(ctx, channel, relayValue)
	})
	if err == nil && r.locator.getOutage() >= cutLinkTimeout {
		r.logger.Warn("transferring leaderships, because only other nodes reach the meta leader")
		r.isDraining = true
		r.node.SetDraining(true)
	}
}
