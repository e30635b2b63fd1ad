package client_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

const testTimeout = 2 * time.Minute

func TestMain(m *testing.M) { devtest.Main(m) }

// fixture is a cluster of real processes and a client of it.
type fixture struct {
	t       *testing.T
	ctx     context.Context
	cluster *devcluster.Cluster
	client  *client.Client
}

func startFixture(t *testing.T, config devcluster.Config) *fixture {
	return newFixture(t, devtest.StartCluster(t, config))
}

func newFixture(t *testing.T, cluster *devcluster.Cluster) *fixture {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	f := &fixture{t: t, ctx: ctx, cluster: cluster}
	f.client = f.newClient(client.Config{})
	return f
}

// run runs a subtest with its own client on the same cluster.
func (f *fixture) run(name string, test func(*testing.T, *fixture)) {
	f.t.Run(name, func(t *testing.T) { test(t, newFixture(t, f.cluster)) })
}

func (f *fixture) newClient(config client.Config) *client.Client {
	if config.Addresses == nil {
		config.Addresses = f.cluster.Addresses()
	}
	return devtest.NewClient(f.t, config)
}

// createGroup returns a group named after the test.
func (f *fixture) createGroup() *client.Group { return f.createGroups(1)[0] }

func (f *fixture) createGroups(groupCount int) []*client.Group {
	names := make([]string, groupCount)
	for i := range names {
		names[i] = fmt.Sprintf("%s-%d", strings.ReplaceAll(f.t.Name(), "/", "."), i)
	}
	groups, err := f.client.CreateGroups(f.ctx, names, 3)
	require.NoError(f.t, err)
	return groups
}

// reopen returns group's handle in a new client.
func (f *fixture) reopen(group *client.Group, config client.Config) *client.Group {
	reopened, err := f.newClient(config).OpenGroup(f.ctx, group.Name())
	require.NoError(f.t, err)
	return reopened
}

func (f *fixture) getStatus(group *client.Group) *api.GroupStatus {
	status, err := group.GetStatus(f.ctx, client.ReadOptions{})
	require.NoError(f.t, err)
	return status
}

func (f *fixture) findLeader(group *client.Group) *devcluster.Node {
	return f.cluster.FindNode(f.getStatus(group).Leader)
}

func (f *fixture) append(group *client.Group, data string, options ...client.AppendOption) client.AppendResult {
	result, err := group.Append(f.ctx, []byte(data), options...)
	require.NoError(f.t, err)
	return result
}

// readAll returns the data of every record of a group that was never truncated.
func (f *fixture) readAll(group *client.Group) []string {
	var records []string
	for {
		page, err := group.Read(f.ctx, uint64(len(records)), client.ReadOptions{})
		require.NoError(f.t, err)
		if len(page.Records) == 0 {
			return records
		}
		for _, record := range page.Records {
			var data strings.Builder
			require.NoError(f.t, group.WriteData(f.ctx, record, &data))
			records = append(records, data.String())
		}
	}
}

func generateData(seed byte, sizeBytes int) []byte {
	data := make([]byte, sizeBytes)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

func requireError(t *testing.T, err error, code api.Code, outcome api.Outcome) {
	t.Helper()
	require.Equal(t, code, api.GetCode(err), "error: %v", err)
	require.Equal(t, outcome, api.AsError(err).Outcome, "error: %v", err)
}

func requireRefused(t *testing.T, err error, code api.Code) {
	t.Helper()
	requireError(t, err, code, api.Outcome_OUTCOME_REFUSED)
}

// pendingAppend is the future result of an asynchronous append.
type pendingAppend func() (client.AppendResult, error)

func startAppend(ctx context.Context, group *client.Group, data string, options ...client.AppendOption) pendingAppend {
	var result client.AppendResult
	var err error
	var done sync.WaitGroup
	done.Add(1)
	group.AppendAsync(ctx, []byte(data), func(appended client.AppendResult, appendErr error) {
		result, err = appended, appendErr
		done.Done()
	}, options...)
	return func() (client.AppendResult, error) {
		done.Wait()
		return result, err
	}
}

// streamHooks injects faults into the streams of one method.
type streamHooks struct {
	method string
	// seesProbes passes the messages of offset probes to beforeSend and afterReceive too.
	seesProbes bool
	// beforeSend may return an error, which ends the stream without sending the message.
	beforeSend func(message any) error
	// afterReceive may return an error, which replaces the message.
	afterReceive func(message any) error
	// onError sees the error that ends a stream.
	onError func(error)
	// replaceError returns what the client gets instead of that error.
	replaceError func(error) error
}

func (h streamHooks) buildConfig() client.Config {
	return client.Config{DialOptions: []grpc.DialOption{grpc.WithStreamInterceptor(h.intercept)}}
}

func (h streamHooks) intercept(ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn, method string,
	streamer grpc.Streamer, options ...grpc.CallOption,
) (grpc.ClientStream, error) {
	if method != h.method {
		return streamer(ctx, description, connection, method, options...)
	}
	ctx, cancel := context.WithCancel(ctx)
	stream, err := streamer(ctx, description, connection, method, options...)
	return &hookedStream{stream, h, cancel}, err
}

type hookedStream struct {
	grpc.ClientStream
	hooks  streamHooks
	cancel context.CancelFunc
}

func (s *hookedStream) SendMsg(message any) error {
	if s.hooks.beforeSend != nil && s.isVisible(message) {
		if err := s.hooks.beforeSend(message); err != nil {
			s.cancel()
			return err
		}
	}
	return s.ClientStream.SendMsg(message)
}

func (s *hookedStream) RecvMsg(message any) error {
	if err := s.ClientStream.RecvMsg(message); err != nil || s.hooks.afterReceive == nil {
		if err != nil && s.hooks.onError != nil {
			s.hooks.onError(err)
		}
		if err != nil && s.hooks.replaceError != nil {
			return s.hooks.replaceError(err)
		}
		return err
	}
	if !s.isVisible(message) {
		return nil
	}
	return s.hooks.afterReceive(message)
}

func (s *hookedStream) isVisible(message any) bool {
	return s.hooks.seesProbes || !hasOnlyProbes(message)
}

// hasOnlyProbes reports whether message holds nothing but offset probes, or their successful responses.
func hasOnlyProbes(message any) bool {
	switch message := message.(type) {
	case *api.AppendRequests:
		var decoded api.AppendRequests
		return decoded.UnmarshalVT(message.ProtoReflect().GetUnknown()) == nil &&
			!slices.ContainsFunc(decoded.Requests, func(request *api.AppendRequest) bool { return !request.IsOffsetProbe })
	case *api.AppendResponses:
		return !slices.ContainsFunc(message.Responses, func(response *api.AppendResponse) bool { return response.Index != 0 || response.Error != nil })
	default:
		return false
	}
}

var errInjected = api.Unknownf(api.Code_CODE_UNAVAILABLE, "injected connection failure")

// failOnce returns a hook that fails the first message for which matches is true.
func failOnce(matches func(message any) bool) func(any) error {
	var once sync.Once
	return func(message any) (err error) {
		if matches(message) {
			once.Do(func() { err = errInjected })
		}
		return err
	}
}

func matchAny(any) bool { return true }
