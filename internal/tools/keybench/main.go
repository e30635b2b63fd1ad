// Command keybench measures keyed appends on three local nodes.
package main

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func main() {
	binary := flag.String("binary", "", "")
	groupCount := flag.Int("groups", 1, "")
	callers := flag.Int("callers", 4096, "")
	seconds := flag.Int("seconds", 10, "")
	window := flag.Int("window", 5, "")
	cores := flag.String("cores", "4", "")
	plain := flag.Bool("plain", false, "")
	profile := flag.String("profile", "", "")
	flag.Parse()
	ctx := context.Background()
	directory, err := os.MkdirTemp("", "keybench")
	check(err)
	defer os.RemoveAll(directory)
	cluster, err := devcluster.Start(ctx, devcluster.Config{Binary: *binary, Directory: directory, NodeCount: 3, Env: []string{"GOMAXPROCS=" + *cores}, ExtraArgs: flag.Args()})
	check(err)
	defer cluster.Kill()
	c, err := client.New(client.Config{Addresses: cluster.Addresses()})
	check(err)
	var names []string
	for i := range *groupCount {
		names = append(names, fmt.Sprint("g", i))
	}
	groups, err := c.CreateGroups(ctx, names, 3)
	check(err)
	for _, g := range groups {
		_, err := g.Append(ctx, []byte("x"))
		check(err)
	}
	var count, failures atomic.Int64
	slots := make(chan struct{}, *callers)
	done := func(r client.AppendResult, err error) {
		if err != nil || r.Duplicate {
			failures.Add(1)
		} else {
			count.Add(1)
		}
		<-slots
	}
	var next atomic.Int64
	for range min(4, *groupCount) {
		go func() {
			for {
				slots <- struct{}{}
				i := next.Add(1)
				data := make([]byte, 100)
				for j := 0; j < 100; j++ {
					data[j] = byte(rand.Uint32())
				}
				var options []client.AppendOption
				if !*plain {
					options = append(options, client.WithKey("key-"+strconv.FormatInt(i, 10)))
				}
				groups[rand.IntN(len(groups))].AppendAsync(ctx, data, done, options...)
			}
		}()
	}
	getTicks := func() (ticks int64) {
		for _, n := range cluster.Nodes {
			text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", n.PID()))
			fields := strings.Fields(string(text))
			user, _ := strconv.ParseInt(fields[13], 10, 64)
			system, _ := strconv.ParseInt(fields[14], 10, 64)
			ticks += user + system
		}
		return ticks
	}
	var last, lastTicks int64
	for t := 0; t < *seconds; t += *window {
		if *profile != "" && t+*window >= *seconds {
			for i, address := range cluster.Addresses() {
				go exec.Command("curl", "-s", "-o", fmt.Sprint(*profile, i), fmt.Sprintf("http://%s/debug/pprof/profile?seconds=%d", address, *window-1)).Run()
			}
		}
		time.Sleep(time.Duration(*window) * time.Second)
		now, ticks := count.Load(), getTicks()
		fmt.Printf("%dk/s(%.1fM,%dus) ", (now-last)/int64(*window)/1000, float64(now)/1e6, (ticks-lastTicks)*10000/max(1, now-last))
		last, lastTicks = now, ticks
	}
	fmt.Printf("mean %d failures %d\n", last/int64(*seconds), failures.Load())
}
