package client_test

import (
	"bytes"
	"context"
	"fmt"
	"log"
	"os"
	"strings"
	"sync"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
)

func Example() {
	addresses, stop := startExampleCluster()
	defer stop()
	ctx := context.Background()

	c, err := client.New(client.Config{Addresses: addresses})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()
	group, err := c.CreateGroup(ctx, "events", 3)
	if err != nil {
		log.Fatal(err)
	}
	result, err := group.Append(ctx, []byte("hello"))
	if err != nil {
		log.Fatal(err)
	}
	if _, err := group.ReadRecord(ctx, result.Offset, os.Stdout, client.ReadOptions{}); err != nil {
		log.Fatal(err)
	}
	// Output: hello
}

func ExampleGroup_AppendAsync() {
	_, group, stop := startExampleGroup()
	defer stop()

	offsets := make([]uint64, 5)
	var pending sync.WaitGroup
	for i := range offsets {
		pending.Add(1)
		group.AppendAsync(context.Background(), []byte("point"), func(result client.AppendResult, err error) {
			defer pending.Done()
			if err != nil {
				log.Fatal(err)
			}
			offsets[i] = result.Offset
		})
	}
	pending.Wait()
	fmt.Println(offsets)
	// Output: [0 1 2 3 4]
}

func ExampleGroup_Fence() {
	_, group, stop := startExampleGroup()
	defer stop()
	ctx := context.Background()

	status, err := group.Fence(ctx, 0)
	if err != nil {
		log.Fatal(err)
	}
	_, err = group.Append(ctx, []byte("from the old writer"))
	fmt.Println(api.GetCode(err).Label(), api.AsError(err).Outcome.Label())
	result, err := group.Append(ctx, []byte("from the new writer"), client.WithEpoch(status.Epoch))
	fmt.Println(result.Offset, err)
	// Output:
	// fenced refused
	// 0 <nil>
}

func ExampleClient_Import() {
	c, group, stop := startExampleGroup()
	defer stop()
	ctx := context.Background()

	files := []client.ImportFile{
		{Group: group, Name: "a.sst", Source: bytes.NewReader(make([]byte, 1<<20)), SizeBytes: 1 << 20},
		{Group: group, Name: "b.sst", Source: strings.NewReader("small"), SizeBytes: 5},
	}
	for range 2 {
		results, err := c.Import(ctx, files, client.ImportOptions{JobID: "nightly"})
		if err != nil {
			log.Fatal(err)
		}
		fmt.Println(results[0].Offset, results[1].Offset, results[1].Duplicate)
	}
	if _, err := group.Seal(ctx, 0); err != nil {
		log.Fatal(err)
	}
	for record, err := range group.Tail(ctx, 0) {
		if err != nil {
			log.Fatal(err)
		}
		fmt.Println(string(record.Metadata), record.SizeBytes, record.Sideloaded)
	}
	// Output:
	// 0 1 false
	// 0 1 true
	// a.sst 1048576 true
	// b.sst 5 false
}
