package client_test

import (
	"context"
	"log"
	"os"

	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

// startExampleCluster starts three nodes in a temporary directory.
func startExampleCluster() (addresses []string, stop func()) {
	directory := requireValue(os.MkdirTemp("", "sidelog-example-"))
	binary := requireValue(devtest.BuildBinary(directory))
	cluster := requireValue(devcluster.Start(context.Background(), devcluster.Config{Binary: binary, Directory: directory, NodeCount: 3}))
	return cluster.Addresses(), func() {
		cluster.Kill()
		_ = os.RemoveAll(directory)
	}
}

// startExampleGroup returns an empty group on a new cluster.
func startExampleGroup() (c *client.Client, group *client.Group, stop func()) {
	addresses, stopCluster := startExampleCluster()
	c = requireValue(client.New(client.Config{Addresses: addresses}))
	return c, requireValue(c.CreateGroup(context.Background(), "example", 3)), func() {
		_ = c.Close()
		stopCluster()
	}
}

func requireValue[Value any](value Value, err error) Value {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
