// Command loadbench measures keyed, conditional and overloading appends on three local nodes.
package main

import (
	"bytes"
	"cmp"
	"context"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"regexp"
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
	"github.com/milvale/sidelog/internal/storage/faultfs"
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
	syncDelay   = flag.Duration("sync-delay", 0, "")
	warmUp      = flag.Duration("warm-up", 3*time.Second, "")
	isOneLeader = flag.Bool("one", false, "only the groups that the first node leads")
	isChecked   = flag.Bool("check", false, "read back")
	clientCount = flag.Int("clients", 1, "")

	pendingCount, slowCount, successCount, refusedCount, lateCount, otherCount, latencyMicros, keyCount atomic.Int64
	lastError                                                                                           atomic.Value
)

func check(err error) {
	if err != nil {
		panic(err)
	}
}

var messages sync.Map
var digits = regexp.MustCompile(`[0-9]+`)

func record(start time.Time, err error) {
	if err != nil && os.Getenv("WHY") != "" && rand.IntN(100) == 0 {
		count, _ := messages.LoadOrStore(digits.ReplaceAllString(err.Error(), ""), new(atomic.Int64))
		count.(*atomic.Int64).Add(100)
	}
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
	id    uint64
}

var lastID atomic.Uint64
var outcomes = make([]byte, 200_000_000)

func track(c call) call {
	id, done := lastID.Add(1), c.done
	c.id, c.done = id, func(err error) {
		if err == nil {
			outcomes[id] = 1
		} else if e := api.AsError(err); e.Outcome == api.Outcome_OUTCOME_REFUSED && e.Code == api.Code_CODE_OVERLOADED {
			outcomes[id] = 2
		}
		done(err)
	}
	return c
}

var randomBytes = func() []byte { b := make([]byte, 16<<20); rand.NewChaCha8([32]byte{}).Read(b); return b }()

func makeTagged(id uint64) []byte {
	start := rand.IntN(len(randomBytes) - *sizeBytes)
	data := bytes.Clone(randomBytes[start : start+*sizeBytes])
	copy(data, fmt.Sprintf("%012d", id))
	return data
}

var isStopped atomic.Bool

func readBack(groups []*client.Group) {
	isStopped.Store(true)
	time.Sleep(*timeout + time.Second)
	seen := make([]byte, lastID.Load()+1)
	var wg sync.WaitGroup
	slots := make(chan int, 16)
	for _, g := range groups {
		slots <- 0
		wg.Go(func() {
			defer func() { <-slots }()
			for offset := uint64(1); ; {
				page, err := g.Read(context.Background(), offset, client.ReadOptions{})
				check(err)
				for _, r := range page.Records {
					id, _ := strconv.ParseUint(string(r.Data[:12]), 10, 64)
					seen[id]++
					offset++
				}
				if offset >= page.NextOffset {
					return
				}
			}
		})
	}
	wg.Wait()
	var lost, applied, doubled, refused int
	for id, count := range seen {
		if outcomes[id] == 1 && count == 0 {
			lost++
		}
		if outcomes[id] == 2 {
			refused++
			if count > 0 {
				applied++
			}
		}
		if count > 1 {
			doubled++
		}
	}
	fmt.Printf("lost%d doubled%d applied%d/%d ", lost, doubled, applied, refused)
}

// runLoad starts calls from laneCount goroutines.
func runLoad(laneCount int, start func(lane int, c call)) {
	slots := make(chan struct{}, *callerCount)
	for lane := range laneCount {
		go func() {
			for *rate == 0 {
				slots <- struct{}{}
				now := time.Now()
				start(lane, track(call{context.Background(), now, func(err error) { record(now, err); <-slots }, 0}))
			}
			for due, credit := time.Now(), 0; !isStopped.Load(); due = due.Add(time.Millisecond) {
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
						start(lane, track(call{ctx, intended, done, 0}))
					}
				}
			}
		}()
	}
}

func makeRequest(g *client.Group, id uint64) *api.AppendRequest {
	request := &api.AppendRequest{Group: g.Name(), GroupId: g.ID(), Records: []*api.NewRecord{{Data: makeTagged(id)}}}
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
				request := makeRequest(groups[rand.IntN(len(groups))], c.id)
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
		stubs := map[string][]api.LogClient{}
		for _, address := range addresses {
			for range laneCount {
				stubs[address] = append(stubs[address], dial(address))
			}
		}
		runLoad(laneCount, func(lane int, c call) {
			go func() {
				g := groups[rand.IntN(len(groups))]
				_, err := stubs[cmp.Or(g.GetRoute().Leader, addresses[0])][lane].Append(c.ctx, makeRequest(g, c.id))
				c.done(err)
			}()
		})
	case "http":
		var httpClients []*http.Client
		for range laneCount {
			httpClients = append(httpClients, &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 8000, MaxConnsPerHost: 8000 / laneCount}})
		}
		runLoad(laneCount, func(lane int, c call) {
			httpClient := httpClients[lane]
			go func() {
				g := groups[rand.IntN(len(groups))]
				request, _ := http.NewRequestWithContext(c.ctx, "POST", "http://"+cmp.Or(g.GetRoute().Leader, addresses[0])+"/v1/groups/"+g.Name()+"/records", bytes.NewReader(makeTagged(c.id)))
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
	cluster, err := devcluster.Start(ctx, devcluster.Config{Binary: *binary, Directory: directory, NodeCount: 3, FaultLayer: *syncDelay > 0, Env: []string{"GOMAXPROCS=" + *cores}, ExtraArgs: flag.Args()})
	check(err)
	defer cluster.Kill()
	var names []string
	for i := range *groupCount {
		names = append(names, fmt.Sprint("g", i))
	}
	var handles [][]*client.Group
	for i := range 1 {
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
	if *isOneLeader {
		var led []*client.Group
		for _, g := range handles[0] {
			if g.GetRoute().Leader == cluster.Addresses()[0] {
				led = append(led, g)
			}
		}
		handles[0] = led
		var wg sync.WaitGroup
		for _, g := range led {
			wg.Go(func() { _, err := g.SetPlacement(ctx, api.Placement_PLACEMENT_MANUAL); check(err) })
		}
		wg.Wait()
	}
	for _, n := range cluster.Nodes {
		if *syncDelay > 0 {
			check(n.SetDiskFaults(ctx, faultfs.Faults{Rules: []faultfs.Rule{{Operations: devcluster.SyncOperations, Delay: *syncDelay}}}))
		}
	}
	for _, g := range handles[0] {
		if *mode != "stream" {
			go func() {
				for {
					time.Sleep(300 * time.Millisecond)
					g.GetStatus(ctx, client.ReadOptions{})
				}
			}()
		}
	}
	startLoad(cluster.Addresses(), handles[0], handles)
	sample := func() (values [9]int64) {
		values = [9]int64{successCount.Load(), refusedCount.Load(), lateCount.Load(), latencyMicros.Load()}
		for i, n := range cluster.Nodes {
			if *isOneLeader && i > 0 {
				break
			}
			values[4] += readCounter(n.PID(), "stat", 13) + readCounter(n.PID(), "stat", 14)
			values[5] += readCounter(n.PID(), "io", 11)
		}
		values[6], values[7] = readCounter(os.Getpid(), "stat", 13)+readCounter(os.Getpid(), "stat", 14), time.Now().UnixMilli()
		values[8] = slowCount.Load()
		return values
	}
	if *overload > 0 {
		time.Sleep(*warmUp)
		count := successCount.Load()
		time.Sleep(5 * time.Second)
		capacity := int(successCount.Load()-count) / 5
		fmt.Printf("capacity %.2fk: ", float64(capacity)/1000)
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
		fmt.Printf("%.2f(r%.1f l%.1f %dms n%d d%d) ", float64(d[0])/float64(d[7]), float64(d[1])/float64(d[7]), float64(d[2])/float64(d[7]), d[3]/max(1, d[0])/1000, d[4]*1000/d[7], d[6]*1000/d[7])
		last = now
	}
	for message, count := range messages.Range {
		fmt.Printf("\n%d %.250s", count.(*atomic.Int64).Load(), message)
	}
	if os.Getenv("WHY") != "" {
		for _, n := range cluster.Nodes {
			fmt.Println(n.ReadLogTail())
		}
	}
	if *isChecked {
		readBack(handles[0])
	}
	fmt.Printf("o%d\n", otherCount.Load())
}
