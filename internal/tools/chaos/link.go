package chaos

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/wakeup"
)

// linkClient imports records, and links them as a consumer on one node's machine does.
type linkClient struct {
	*runner
	group *group
	// local is the same group, through a client with Config.LocalAddress.
	local     *client.Group
	directory string
	files     []linkedFile
}

type linkedFile struct {
	path   string
	digest []byte
	// isAcknowledged is set if LinkRecord succeeded. Otherwise the file may be absent.
	isAcknowledged bool
}

// injectLinkCrash cuts the target's power while a consumer links its records. Their files must outlive that, and the truncation.
func (i *faultInjection) injectLinkCrash(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 3*livenessTimeout)
	defer cancel()
	connection, err := client.New(client.Config{Addresses: i.network.GetAddresses(), Dial: i.network.DialDirectly, LocalAddress: i.target.Advertise})
	if err != nil {
		return err
	}
	defer connection.Close()
	groups, random := i.workload.groups, forkRandom(i.random)
	c := &linkClient{runner: i.runner, group: groups[max(0, slices.IndexFunc(groups, func(g *group) bool {
		return !g.isArchive && slices.Contains(g.GetRoute().GetReplicas(), i.target.Advertise)
	}))]}
	if c.local, err = connection.OpenGroup(ctx, c.group.Name()); err != nil {
		return err
	}
	if c.directory, err = os.MkdirTemp(i.exportDirectory, "links-"); err != nil {
		return err
	}
	if err := retryUntilSuccess(ctx, func() error { return c.linkNewRecord(ctx, random) }); err != nil {
		return fmt.Errorf("link a record of group %s: %w", c.group.Name(), err)
	}
	var consumer sync.WaitGroup
	consumerContext, stopConsumer := context.WithCancel(ctx)
	consumer.Go(func() {
		for wakeup.Sleep(consumerContext, chooseDuration(random, 0, 100*time.Millisecond)) {
			_ = c.linkNewRecord(consumerContext, random)
		}
	})
	err = i.injectPowerLoss(ctx)
	stopConsumer()
	consumer.Wait()
	if err != nil {
		return err
	}
	return runSteps(func() error { return i.measureFileRemoval(ctx, random, c.group) }, c.checkFiles, func() error { return os.RemoveAll(c.directory) })
}

func (c *linkClient) linkNewRecord(ctx context.Context, random *rand.Rand) error {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	b := c.workload.newImport(random)
	appended, err := c.workload.appendBatch(ctx, c.group, b)
	if err != nil {
		return err
	}
	page, err := c.local.Read(ctx, appended.Offset, client.ReadOptions{MaxRecords: 1})
	if err != nil {
		return err
	}
	if len(page.Records) == 0 {
		return fmt.Errorf("the leader returned no record at the acknowledged offset %d", appended.Offset)
	}
	path := filepath.Join(c.directory, strconv.FormatUint(appended.Offset, 10))
	result, err := c.local.LinkRecord(ctx, page.Records[0], path)
	c.files = append(c.files, linkedFile{path, api.ComputeDigest(b.records[0].Data), err == nil})
	if err == nil {
		c.report.update(func() { c.report.LinkCounts[result.Method]++ })
	}
	return err
}

func (c *linkClient) checkFiles() error {
	for _, file := range c.files {
		data, err := os.ReadFile(file.path)
		if errors.Is(err, fs.ErrNotExist) && !file.isAcknowledged {
			continue
		}
		if err != nil {
			return err
		}
		if !bytes.Equal(api.ComputeDigest(data), file.digest) {
			return fmt.Errorf("%s differs from its record", file.path)
		}
	}
	return nil
}
