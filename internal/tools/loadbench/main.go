// Command loadbench measures keyed, conditional and overloading appends on three local nodes.
package main

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"runtime/debug"
	"runtime/pprof"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/api/codec"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

var (
	binary      = flag.String("binary", "", "the nodes' executable")
	mode        = flag.String("mode", "go", "go, ordered, conditional, compete, stream, unary or http")
	groupCount  = flag.Int("groups", 1, "")
	callerCount = flag.Int("callers", 4096, "calls in flight of a closed loop")
	rate        = flag.Int("rate", 0, "calls per second of an open loop")
	timeout     = flag.Duration("timeout", 2*time.Second, "of the open loop")
	seconds     = flag.Int("seconds", 10, "")
	window      = flag.Int("window", 5, "seconds per output")
	cores       = flag.String("cores", "4", "GOMAXPROCS of a node")
	isKeyed     = flag.Bool("keyed", false, "")
	sizeBytes   = flag.Int("size", 100, "")
	profile     = flag.String("profile", "", "prefix of the last window's profiles")
	overload    = flag.Int("overload", 0, "after 4 s of the closed loop, offer this many times its rate")
	isHot       = flag.Bool("hot", false, "nine tenths of the appends go to 20 groups, which change every second")
	maxPending  = flag.Int64("max-pending", 0, "calls of the open loop beyond this are dropped")
	clientCount = flag.Int("clients", 1, "")

	pendingCount, slowCount, successCount, refusedCount, lateCount, otherCount, latencyMicros, keyCount atomic.Int64
	lastError                                                                             atomic.Value
)

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func record(start time.Time, err error) {
	switch elapsed := time.Since(start); {
	case *rate > 0 && elapsed >= *timeout, err != nil && api.GetCode(err) == api.Code_CODE_TIMEOUT:
		lateCount.Add(1)
	case err == nil:
		if successCount.Add(1); elapsed > 25*time.Millisecond {
			slowCount.Add(1)
		}
		latencyMicros.Add(elapsed.Microseconds())
	case api.AsError(err).Outcome == api.Outcome_OUTCOME_REFUSED:
		refusedCount.Add(1)
	default:
		otherCount.Add(1)
		lastError.Store(err.Error())
	}
}

func makeData() []byte {
	data := make([]byte, *sizeBytes)
	for i := 0; i+8 <= len(data); i += 8 {
		value := rand.Uint64()
		for j := range 8 {
			data[i+j] = byte(value >> (8 * j))
		}
	}
	return data
}

func makeKey() string {
	if !*isKeyed {
		return ""
	}
	return "key-" + strconv.FormatInt(keyCount.Add(1), 10)
}

type call struct {
	ctx   context.Context
	start time.Time
	done  func(error)
}

// runLoad starts calls from laneCount goroutines.
func runLoad(laneCount int, start func(lane int, c call)) {
	slots := make(chan struct{}, *callerCount)
	for lane := range laneCount {
		go func() {
			for *rate == 0 {
				slots <- struct{}{}
				now := time.Now()
				start(lane, call{context.Background(), now, func(err error) { record(now, err); <-slots }})
			}
			for due, credit := time.Now(), 0; ; due = due.Add(time.Millisecond) {
				time.Sleep(time.Until(due))
				intended := due
				ctx, cancel := context.WithDeadline(context.Background(), due.Add(*timeout))
				_ = cancel
				done := func(err error) { record(intended, err); pendingCount.Add(-1) }
				for credit += *rate / laneCount; credit >= 1000; credit -= 1000 {
					if ctx.Err() != nil {
						lateCount.Add(1)
					} else if *maxPending > 0 && pendingCount.Add(1) > *maxPending {
						pendingCount.Add(-1)
						refusedCount.Add(1)
					} else {
						start(lane, call{ctx, intended, done})
					}
				}
			}
		}()
	}
}

func makeRequest(g *client.Group) *api.AppendRequest {
	request := &api.AppendRequest{Group: g.Name(), GroupId: g.ID(), Records: []*api.NewRecord{{Data: makeData()}}}
	if *isKeyed {
		request.Options = &api.AppendOptions{IdempotencyKey: makeKey()}
	}
	return request
}

func dial(address string) api.LogClient {
	connection, err := grpc.NewClient(address, append(codec.DialOptions(), grpc.WithTransportCredentials(insecure.NewCredentials()))...)
	check(err)
	return api.NewLogClient(connection)
}

// startStream returns the FIFO queue of one stream.
func startStream(address string, groups []*client.Group) chan call {
	stream, err := dial(address).AppendStream(context.Background())
	check(err)
	queue, pending, mutex := make(chan call, 1<<20), map[uint64]call{}, sync.Mutex{}
	field := (&api.AppendRequest{}).ProtoReflect().Descriptor().Fields().ByName("timeout_ms")
	go func() {
		for requestID := uint64(0); ; {
			var message api.AppendRequests
			for len(message.Requests) == 0 || len(queue) > 0 && len(message.Requests)*(*sizeBytes+50) < 64<<10 {
				c := <-queue
				if c.ctx.Err() != nil {
					c.done(c.ctx.Err())
					continue
				}
				request := makeRequest(groups[rand.IntN(len(groups))])
				requestID++
				request.RequestId = requestID
				if deadline, ok := c.ctx.Deadline(); ok && field != nil {
					request.ProtoReflect().Set(field, protoreflect.ValueOfUint32(uint32(max(1, time.Until(deadline).Milliseconds()))))
				}
				mutex.Lock()
				pending[requestID] = c
				mutex.Unlock()
				message.Requests = append(message.Requests, request)
			}
			if stream.Send(&message) != nil {
				return
			}
		}
	}()
	go func() {
		for {
			message, err := stream.Recv()
			if err != nil {
				lastError.Store(err.Error())
				return
			}
			for _, response := range message.Responses {
				mutex.Lock()
				c := pending[response.RequestId]
				delete(pending, response.RequestId)
				mutex.Unlock()
				if response.Error != nil {
					c.done(response.Error)
				} else {
					c.done(nil)
				}
			}
		}
	}()
	return queue
}

func startLoad(addresses []string, groups []*client.Group, handles [][]*client.Group) {
	byLeader := map[string][]*client.Group{}
	for _, g := range groups {
		byLeader[g.GetRoute().Leader] = append(byLeader[g.GetRoute().Leader], g)
	}
	getOptions := func() []client.AppendOption {
		if *isKeyed {
			return []client.AppendOption{client.WithKey(makeKey())}
		}
		return nil
	}
	laneCount := max(min(4, len(groups)), *clientCount)
	switch *mode {
	case "go":
		runLoad(laneCount, func(lane int, c call) {
			index := rand.IntN(len(groups))
			if *isHot && rand.IntN(10) > 0 {
				index = (int(c.start.Unix())*20 + rand.IntN(20)) % len(groups)
			}
			handles[lane%len(handles)][index].AppendAsync(c.ctx, makeData(), func(_ client.AppendResult, err error) { c.done(err) }, getOptions()...)
		})
	case "ordered":
		// A writer replaces its appender after a failure.
		appenders := make([]atomic.Pointer[client.OrderedAppender], len(groups))
		runLoad(laneCount, func(_ int, c call) {
			index := rand.IntN(len(groups))
			appender := appenders[index].Load()
			if appender == nil {
				appender = groups[index].NewOrderedAppender()
				appenders[index].Store(appender)
			}
			appender.AppendAsync(c.ctx, makeData(), func(_ client.AppendResult, err error) {
				if c.done(err); err != nil {
					appenders[index].CompareAndSwap(appender, nil)
				}
			}, getOptions()...)
		})
	case "conditional":
		offset := uint64(0)
		runLoad(1, func(_ int, c call) {
			offset++
			groups[0].AppendAsync(c.ctx, makeData(), func(_ client.AppendResult, err error) { c.done(err) }, append(getOptions(), client.WithExpectedOffset(offset))...)
		})
	case "compete":
		for i := range *callerCount {
			go func() {
				for offset := uint64(1); ; {
					start := time.Now()
					result, err := handles[i%len(handles)][0].Append(context.Background(), makeData(), client.WithExpectedOffset(offset))
					if record(start, err); err == nil {
						offset = result.Offset + 1
					} else {
						offset = api.AsError(err).NextOffset
					}
				}
			}()
		}
	case "stream":
		var queues []chan call
		for address, led := range byLeader {
			for range *clientCount {
				queues = append(queues, startStream(address, led))
			}
		}
		runLoad(len(queues), func(lane int, c call) { queues[lane] <- c })
	case "unary":
		stubs := map[string]api.LogClient{}
		for _, address := range addresses {
			stubs[address] = dial(address)
		}
		runLoad(laneCount, func(_ int, c call) {
			go func() {
				g := groups[rand.IntN(len(groups))]
				_, err := stubs[g.GetRoute().Leader].Append(c.ctx, makeRequest(g))
				c.done(err)
			}()
		})
	case "http":
		httpClient := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 4000, MaxConnsPerHost: 4000}}
		runLoad(laneCount, func(_ int, c call) {
			go func() {
				g := groups[rand.IntN(len(groups))]
				request, _ := http.NewRequestWithContext(c.ctx, "POST", "http://"+g.GetRoute().Leader+"/v1/groups/"+g.Name()+"/records", bytes.NewReader(makeData()))
				if *isKeyed {
					request.Header.Set("Idempotency-Key", makeKey())
				}
				response, err := httpClient.Do(request)
				if err == nil {
					body, _ := io.ReadAll(response.Body)
					if response.Body.Close(); response.StatusCode == http.StatusTooManyRequests {
						err = api.Refusedf(api.Code_CODE_OVERLOADED, "")
					} else if response.StatusCode != http.StatusOK {
						err = fmt.Errorf("%s", body)
					}
				}
				c.done(err)
			}()
		})
	}
}

func readCounter(pid int, file string, index int) int64 {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/%s", pid, file))
	value, _ := strconv.ParseInt(strings.Fields(string(text))[index], 10, 64)
	return value
}

func main() {
	flag.Parse()
	debug.SetGCPercent(400)
	ctx := context.Background()
	directory, err := os.MkdirTemp("", "loadbench")
	check(err)
	defer os.RemoveAll(directory)
	cluster, err := devcluster.Start(ctx, devcluster.Config{Binary: *binary, Directory: directory, NodeCount: 3, Env: []string{"GOMAXPROCS=" + *cores}, ExtraArgs: flag.Args()})
	check(err)
	defer cluster.Kill()
	var names []string
	for i := range *groupCount {
		names = append(names, fmt.Sprint("g", i))
	}
	var handles [][]*client.Group
	for i := range *clientCount {
		c, err := client.New(client.Config{Addresses: cluster.Addresses()})
		check(err)
		groups, err := c.CreateGroups(ctx, names, 3)
		check(err)
		handles = append(handles, groups)
		var pending sync.WaitGroup
		for _, g := range groups {
			if i == 0 {
				pending.Add(1)
				g.AppendAsync(ctx, []byte("x"), func(_ client.AppendResult, err error) { check(err); pending.Done() })
			}
		}
		pending.Wait()
	}
	startLoad(cluster.Addresses(), handles[0], handles)
	sample := func() (values [9]int64) {
		values = [9]int64{successCount.Load(), refusedCount.Load(), lateCount.Load(), latencyMicros.Load()}
		for _, n := range cluster.Nodes {
			values[4] += readCounter(n.PID(), "stat", 13) + readCounter(n.PID(), "stat", 14)
			values[5] += readCounter(n.PID(), "io", 11)
		}
		values[6], values[7] = readCounter(os.Getpid(), "stat", 13)+readCounter(os.Getpid(), "stat", 14), time.Now().UnixMilli()
		values[8] = slowCount.Load()
		return values
	}
	if *overload > 0 {
		time.Sleep(time.Second)
		count := successCount.Load()
		time.Sleep(3 * time.Second)
		capacity := int(successCount.Load()-count) / 3
		fmt.Printf("capacity %.1fk: ", float64(capacity)/1000)
		*rate = *overload * capacity
	}
	last := sample()
	for elapsed := 0; elapsed < *seconds; elapsed += *window {
		if *profile != "" && elapsed+*window >= *seconds {
			for i, address := range cluster.Addresses() {
				go exec.Command("curl", "-s", "-o", fmt.Sprint(*profile, i), fmt.Sprintf("http://%s/debug/pprof/profile?seconds=%d", address, *window-1)).Run()
			}
			file, _ := os.Create(*profile + "client")
			check(pprof.StartCPUProfile(file))
			defer pprof.StopCPUProfile()
		}
		time.Sleep(time.Duration(*window) * time.Second)
		now := sample()
		var d [9]int64
		for i := range d {
			d[i] = now[i] - last[i]
		}
		count := max(1, d[0])
		fmt.Printf("%.2fk(", float64(d[0])/float64(d[7]))
		if d[1]+d[2] > 0 {
			fmt.Printf("r%dk l%dk ", d[1]/d[7], d[2]/d[7])
		}
		if *rate > 0 && *overload == 0 {
			fmt.Printf("slow%.2f%% ", 100*float64(d[8])/float64(count))
		}
		fmt.Printf("%dms %d+%dus %dB) ", d[3]/count/1000, d[4]*10000/count, d[6]*10000/count, d[5]/count)
		last = now
	}
	if os.Getenv("LOG") != "" {
		exec.Command("sh", "-c", "cat "+directory+"/*.log "+directory+"/*/*.log > /tmp/sw/nodes.log; curl -s http://"+cluster.Addresses()[0]+"/metrics > /tmp/sw/metrics").Run()
	}
	fmt.Printf("%.1fM o%d %.30v\n", float64(last[0])/1e6, otherCount.Load(), lastError.Load())
}
