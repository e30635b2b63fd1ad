package chaos

import (
	"context"
	"fmt"

	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/tools/history"
)

// readFinalState completes the history. The seal keeps an append with an
// unknown outcome from entering a log after it was copied.
func (w *workload) readFinalState(ctx context.Context) error {
	return w.visitGroups(ctx, func(ctx context.Context, _ int, g *group) error {
		if _, err := g.Seal(ctx, 0); err != nil {
			return fmt.Errorf("seal: %w", err)
		}
		if err := w.copyLog(ctx, g); err != nil {
			return fmt.Errorf("read the log from offset %d: %w", len(g.history.Log), err)
		}
		// A replica may lag, or move while it is read.
		return retryUntilSuccess(ctx, func() error { return w.readReplicas(ctx, g) })
	})
}

func (w *workload) readReplicas(ctx context.Context, g *group) error {
	ctx, cancel := context.WithTimeout(ctx, livenessTimeout/4)
	defer cancel()
	status, err := w.getStatus(ctx, g)
	if err != nil {
		return err
	}
	g.history.FirstOffset, g.history.Replicas = status.FirstOffset, nil
	for _, address := range status.Replicas {
		replica, err := w.readReplica(ctx, g, address)
		if err != nil {
			return fmt.Errorf("read the replica on %s: %w", address, err)
		}
		g.history.Replicas = append(g.history.Replicas, *replica)
	}
	return nil
}

// readReplica reads every retained byte of one replica.
func (w *workload) readReplica(ctx context.Context, g *group, address string) (*history.Replica, error) {
	options := client.ReadOptions{Follower: true, Address: address}
	status, err := g.GetStatus(ctx, options)
	if err != nil {
		return nil, err
	}
	if !status.Sealed {
		return nil, fmt.Errorf("it has not applied the seal, and its next offset is %d", status.NextOffset)
	}
	replica := &history.Replica{Address: address, FirstOffset: status.FirstOffset, Size: history.NewSize(status)}
	for offset := status.FirstOffset; offset < status.NextOffset; {
		records, err := w.readPageWithPayloads(ctx, g, offset, options)
		if err != nil {
			return nil, err
		}
		replica.Records, offset = append(replica.Records, records...), offset+uint64(len(records))
	}
	return replica, nil
}

// readPageWithPayloads also returns the records that precede an error.
func (w *workload) readPageWithPayloads(ctx context.Context, g *group, offset uint64, options client.ReadOptions) (records []history.Record, err error) {
	page, err := w.readPage(ctx, g, offset, options)
	for index, record := range page.Records {
		if record.Sideloaded {
			if record, err = w.readPayload(ctx, g, offset+uint64(index), options); err != nil {
				break
			}
		}
		records = append(records, record)
	}
	return records, err
}
