package client_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

// deepFaults calls inject in place of some messages of responses, while more than a producer's window of requests is in flight.
type deepFaults struct {
	inject                    func()
	inFlightCount, faultCount atomic.Int64
	// answerCount counts the responses since the last fault.
	answerCount atomic.Int64
}

func (d *deepFaults) buildConfig() client.Config {
	return streamHooks{
		method: api.Log_AppendStream_FullMethodName,
		beforeSend: func(message any) error {
			var requests api.AppendRequests
			err := requests.UnmarshalVT(message.(*api.AppendRequests).ProtoReflect().GetUnknown())
			d.inFlightCount.Add(int64(len(requests.Requests)))
			return err
		},
		afterReceive: func(message any) error {
			count := int64(len(message.(*api.AppendResponses).Responses))
			if d.inFlightCount.Add(-count)+count <= 4*api.MaxProducerWindow || d.answerCount.Add(count) < 1000 {
				return nil
			}
			d.answerCount.Store(0)
			d.inFlightCount.Store(0)
			d.faultCount.Add(1)
			d.inject()
			return errInjected
		},
		onError: func(error) { d.inFlightCount.Store(0) },
	}.buildConfig()
}

// checkKeyedAppends makes keyed appends with a few plain ones and repeated keys between them, and checks the log and every result.
func checkKeyedAppends(t *testing.T, f *fixture, inject func(*client.Group)) {
	group := f.createGroup()
	faults := &deepFaults{inject: func() { inject(group) }}
	writer, random := f.reopen(group, faults.buildConfig()), rand.New(rand.NewPCG(1, 2))
	var records []string
	var pending []pendingAppend
	var expected []client.AppendResult
	var keyedOffsets []int
	for index := range 20_000 {
		data := fmt.Sprint("record ", index)
		switch kind := random.IntN(4000); {
		case kind == 0 && len(keyedOffsets) > 0:
			offset := keyedOffsets[random.IntN(len(keyedOffsets))]
			pending = append(pending, startAppend(f.ctx, writer, records[offset], client.WithKey(records[offset])))
			expected = append(expected, client.AppendResult{Offset: uint64(offset), Duplicate: true})
			continue
		case kind <= 2:
			pending = append(pending, startAppend(f.ctx, writer, data))
		default:
			pending, keyedOffsets = append(pending, startAppend(f.ctx, writer, data, client.WithKey(data))), append(keyedOffsets, len(records))
		}
		expected, records = append(expected, client.AppendResult{Offset: uint64(len(records))}), append(records, data)
	}
	for index, wait := range pending {
		result, err := wait()
		require.NoError(t, err, "call %d", index)
		require.Equal(t, expected[index], client.AppendResult{Offset: result.Offset, Duplicate: result.Duplicate}, "call %d", index)
	}
	require.Equal(t, records, f.readAll(group))
	require.Positive(t, faults.faultCount.Load(), "the pipeline never exceeded the producer's window")
}

func TestKeyedAppendsBeyondTheProducerWindow(t *testing.T) {
	t.Parallel()
	f := startFixture(t, devcluster.Config{})
	f.run("LostResponses", func(t *testing.T, f *fixture) { checkKeyedAppends(t, f, func(*client.Group) {}) })
	f.run("KilledLeader", func(t *testing.T, f *fixture) {
		var isKilled atomic.Bool
		checkKeyedAppends(t, f, func(group *client.Group) {
			if !isKilled.Swap(true) {
				assert.NoError(t, f.findLeader(group).Kill())
			}
		})
	})
}

func TestKeyedAppendsBeyondTheProducerWindowOfThePreviousRelease(t *testing.T) {
	t.Parallel()
	checkKeyedAppends(t, startFixture(t, devcluster.Config{Binary: devtest.BuildRelease(t, devtest.FourthRelease)}), func(*client.Group) {})
}

// In each case the call at faultIndex has more than a producer's window of keyed calls in flight on either side, if the client permits it.
func TestDeepPipelineSurvivesALostMessage(t *testing.T) {
	t.Parallel()
	const warmUpCount, callCount, faultIndex = 1000, 1400, 1200
	f := startFixture(t, devcluster.Config{})
	for _, name := range []string{"RequestOfAKeyedAppend", "ResponseToAPlainAppend"} {
		f.run(name, func(t *testing.T, f *fixture) {
			isPlain := name == "ResponseToAPlainAppend"
			var faultRequestID atomic.Uint64
			var isHolding, hasFailed atomic.Bool
			group := f.createGroup()
			writer := f.reopen(group, streamHooks{
				method: api.Log_AppendStream_FullMethodName,
				beforeSend: func(message any) error {
					outgoing, requests := message.(*api.AppendRequests), &api.AppendRequests{}
					err := requests.UnmarshalVT(outgoing.ProtoReflect().GetUnknown())
					outgoing.Reset()
					outgoing.Requests = slices.DeleteFunc(requests.Requests, func(request *api.AppendRequest) bool {
						return string(request.Records[0].Data) == fmt.Sprint(faultIndex) && faultRequestID.CompareAndSwap(0, request.RequestId) && !isPlain
					})
					return err
				},
				afterReceive: func(message any) error {
					responses := message.(*api.AppendResponses).Responses
					isFault := faultRequestID.Load() != 0 && responses[len(responses)-1].RequestId >= faultRequestID.Load() && !hasFailed.Swap(true)
					if isHolding.Swap(false) || isFault {
						time.Sleep(500 * time.Millisecond) // The client sends what it may, and the group commits it.
					}
					if isFault {
						return errInjected
					}
					return nil
				},
			}.buildConfig())
			var records []string
			var pending []pendingAppend
			for index := range callCount {
				if index == warmUpCount {
					_, err := pending[index-1]()
					require.NoError(t, err)
					isHolding.Store(true)
				}
				key := fmt.Sprint(index)
				if records = append(records, key); isPlain && index == faultIndex {
					key = ""
				}
				pending = append(pending, startAppend(f.ctx, writer, records[index], client.WithKey(key)))
			}
			for index, wait := range pending {
				result, err := wait()
				require.NoError(t, err, "call %d", index)
				require.Equal(t, client.AppendResult{Offset: uint64(index), Index: result.Index, Term: result.Term}, result)
			}
			require.Equal(t, records, f.readAll(group))
			require.True(t, hasFailed.Load())
		})
	}
}
