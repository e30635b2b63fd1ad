package chaos

// These faults start another process at the address of a killed node (I11).

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/tools/devcluster"
	"github.com/milvale/sidelog/internal/wakeup"
)

// An empty node gets a killed node's replicas after about minTakeoverDuration.
const minTakeoverDuration = 2 * time.Second

// injectForeignTakeover gives the target's address to a node of a second
// cluster, whose groups have the same names and IDs and must stay empty.
func (i *faultInjection) injectForeignTakeover(ctx context.Context) error {
	directory := filepath.Join(i.directory, "foreign")
	foreign, err := devcluster.Start(ctx, devcluster.Config{Binary: i.config.Binary, Directory: directory, NodeCount: 3})
	if err != nil {
		return fmt.Errorf("start the foreign cluster: %w", err)
	}
	defer foreign.Kill()
	connection, err := client.New(client.Config{Addresses: foreign.Addresses()[1:]})
	if err != nil {
		return err
	}
	defer connection.Close()
	groups, err := i.createForeignGroups(ctx, connection)
	if err != nil {
		return err
	}
	intruder := foreign.Nodes[0]
	intruder.SetAddress(i.target.Address)
	return runSteps(
		i.target.kill,
		func() error { return intruder.Restart(ctx) },
		func() error { return i.holdTakeover(ctx) },
		func() error { return checkForeignGroupsEmpty(ctx, groups) },
		func() error {
			foreign.Kill()
			return errors.Join(os.RemoveAll(directory), i.target.restart(ctx))
		},
	)
}

func (i *faultInjection) holdTakeover(ctx context.Context) error {
	wakeup.Sleep(ctx, minTakeoverDuration)
	return i.holdFault(ctx, maxFaultDuration)
}

// createForeignGroups creates the workload's groups in the order of their IDs, which a new cluster then repeats.
func (i *faultInjection) createForeignGroups(ctx context.Context, connection *client.Client) ([]*client.Group, error) {
	ctx, cancel := context.WithTimeout(ctx, livenessTimeout)
	defer cancel()
	var names []string
	for _, g := range slices.SortedFunc(slices.Values(i.workload.groups), func(a, b *group) int { return cmp.Compare(a.ID(), b.ID()) }) {
		names = append(names, g.Name())
	}
	groups, err := connection.CreateGroups(ctx, names, 3)
	if err != nil {
		return nil, fmt.Errorf("create the foreign cluster's groups: %w", err)
	}
	return groups, nil
}

func checkForeignGroupsEmpty(ctx context.Context, groups []*client.Group) error {
	ctx, cancel := context.WithTimeout(ctx, livenessTimeout)
	defer cancel()
	for _, g := range groups {
		status, err := g.GetStatus(ctx, client.ReadOptions{})
		if err != nil {
			return fmt.Errorf("get the status of foreign group %s: %w", g.Name(), err)
		}
		if status.NextOffset > 0 || len(status.Cursors) > 0 {
			return fmt.Errorf("group %s of the foreign cluster received %d records and %d cursors", g.Name(), status.NextOffset, len(status.Cursors))
		}
	}
	return nil
}

// injectEmptyTakeover starts the target on an empty directory, as when its disk
// is not mounted. That store joins and gets replicas, and is lost when the disk returns.
func (i *faultInjection) injectEmptyTakeover(ctx context.Context) error {
	const suffix = ".unmounted"
	visitWhileDown := func(visit func(directory string) error) error {
		return i.damageWhileDown(ctx, func(string) error { return i.target.VisitDirectories(visit) })
	}
	return runSteps(
		func() error {
			return visitWhileDown(func(directory string) error { return os.Rename(directory, directory+suffix) })
		},
		func() error { return i.holdTakeover(ctx) },
		func() error {
			return visitWhileDown(func(directory string) error {
				return errors.Join(os.RemoveAll(directory), os.Rename(directory+suffix, directory))
			})
		},
	)
}
