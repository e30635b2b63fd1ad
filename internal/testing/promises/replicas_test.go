package promises

import (
	"bytes"
	"fmt"
	"maps"
	"os"
	"path/filepath"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/testing/devcluster"
)

// sideFile identifies a file by its group and its content.
type sideFile struct {
	groupID uint64
	record  recordID
}

// checkReplicas reads every retained byte of every replica. It compares the reported
// sizes with its own sums, and each node's side directory with the large records that it served.
func (r *run) checkReplicas(groups []*client.Group) error {
	expectedFiles := map[string]map[sideFile]int{}
	for _, node := range r.cluster.Nodes {
		expectedFiles[node.Advertise] = map[sideFile]int{}
	}
	for _, group := range groups {
		status, err := group.GetStatus(r.ctx, client.ReadOptions{})
		if err != nil {
			return err
		}
		if limitBytes := status.Retention.GetMaxBytes(); limitBytes > 0 && status.LogSizeBytes > limitBytes {
			return fmt.Errorf("group %d holds %d bytes, over its limit of %d", group.ID(), status.LogSizeBytes, limitBytes)
		}
		if status.Retention.GetTruncateConsumed() && status.FirstOffset != status.Cursors[0].Offset {
			return fmt.Errorf("group %d starts at offset %d, not at its cursor %v", group.ID(), status.FirstOffset, status.Cursors[0])
		}
		for _, address := range status.Replicas {
			if err := r.checkReplica(group, address, status, expectedFiles[address]); err != nil {
				return fmt.Errorf("group %d on %s: %w", group.ID(), address, err)
			}
		}
	}
	for _, node := range r.cluster.Nodes {
		actual, err := readSideFiles(node)
		if expected := expectedFiles[node.Advertise]; err != nil || !maps.Equal(expected, actual) {
			return fmt.Errorf("node %d has side files %v, expected %v, error: %w", node.Index, actual, expected, err)
		}
	}
	return nil
}

func (r *run) checkReplica(group *client.Group, address string, leaderStatus *api.GroupStatus, expectedFiles map[sideFile]int) error {
	options := client.ReadOptions{Follower: true, Address: address}
	status, err := group.GetStatus(r.ctx, options)
	if err != nil || status.FirstOffset != leaderStatus.FirstOffset || status.NextOffset != leaderStatus.NextOffset {
		return fmt.Errorf("status %v differs from the leader's %v, error: %w", status, leaderStatus, err)
	}
	var inlineBytes, sideBytes, sideFileCount uint64
	for offset := status.FirstOffset; offset < status.NextOffset; offset++ {
		var data bytes.Buffer
		record, err := group.ReadRecord(r.ctx, offset, &data, options)
		if err != nil {
			return err
		}
		id := r.recordRead(group.ID(), offset, data.Bytes())
		inlineBytes += uint64(len(record.Metadata))
		if data.Len() < api.SideloadThresholdBytes {
			inlineBytes += uint64(data.Len())
			continue
		}
		sideBytes += uint64(data.Len())
		sideFileCount++
		expectedFiles[sideFile{group.ID(), id}]++
	}
	if status.InlineBytes != inlineBytes || status.SideBytes != sideBytes || status.SideFileCount != sideFileCount || status.LogSizeBytes != inlineBytes+sideBytes {
		r.t.Errorf("%s reports %v, but has %d inline bytes and %d bytes in %d files", address, status, inlineBytes, sideBytes, sideFileCount)
	}
	return nil
}

func readSideFiles(node *devcluster.Node) (map[sideFile]int, error) {
	paths, err := filepath.Glob(filepath.Join(node.Directory, "side", "*"))
	if err != nil {
		return nil, err
	}
	files := map[sideFile]int{}
	for _, path := range paths {
		var groupID, index, term uint64
		if _, err := fmt.Sscanf(filepath.Base(path), "g%d-i%d-t%d.payload", &groupID, &index, &term); err != nil {
			return nil, fmt.Errorf("unexpected file %s: %w", path, err)
		}
		data, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		files[sideFile{groupID, identifyRecord(data)}]++
	}
	return files, nil
}
