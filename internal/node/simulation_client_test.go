package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/storage/sidestore"
	"github.com/milvale/sidelog/internal/wakeup"
)

const (
	maxAttemptCount = 6
	maxImportBytes  = 3*sidestore.ChunkBytes + 5000
)

// getRandomBytes returns the buffer of which every record is a slice.
var getRandomBytes = sync.OnceValue(func() []byte { return generateData(1, 2*maxImportBytes) })

// clientFault is what a client does wrong in its first attempt.
type clientFault int

const (
	noClientFault clientFault = iota
	sourceFails
	sourceStalls
	contextEnds
	commitOmitted
)

// simulatedRecord is one record and the plan of the client that appends it.
type simulatedRecord struct {
	name   string
	data   []byte
	header *api.UploadHeader
	fault  clientFault
	// faultOffset is the number of bytes that the source yields before it fails or stalls.
	faultOffset int
	// faultDelay is the length of a stall, or the timeout of the context.
	faultDelay time.Duration
}

// startClients starts each request at its own time, whatever became of the earlier ones.
func (s *simulation) startClients() {
	startRequests := func(count int, drawRequest func(g *simulatedGroup, name string) func(context.Context)) {
		for range count {
			delay, request := drawDuration(s.random, faultPhaseDuration), drawRequest(drawElement(s.random, s.groups...), fmt.Sprintf("%08x", s.random.Uint32()))
			s.clients.Go(func() {
				if wakeup.Sleep(s.t.Context(), delay) {
					request(s.t.Context())
				}
			})
		}
	}
	for _, sizes := range [][]int{
		{1, 100, 4000, api.SideloadThresholdBytes / 4},
		{api.SideloadThresholdBytes, api.SideloadThresholdBytes + 1, sidestore.ChunkBytes, payloadBytes, maxImportBytes},
	} {
		startRequests(30, func(g *simulatedGroup, name string) func(context.Context) {
			record := drawRecord(s.random, g.id, name, drawElement(s.random, sizes...))
			return func(ctx context.Context) { g.appendRecord(ctx, record) }
		})
	}
	startRequests(20, func(g *simulatedGroup, _ string) func(context.Context) {
		h, position := drawElement(s.random, s.hosts...), s.random.Float64()
		return func(ctx context.Context) { g.downloadRecord(ctx, h.process.Load(), position) }
	})
	startRequests(drawElement(s.random, 0, 5, 20), func(g *simulatedGroup, _ string) func(context.Context) {
		keptCount := s.random.Uint64N(4)
		return func(ctx context.Context) { g.consumeLog(ctx, keptCount) }
	})
}

func drawRecord(random *rand.Rand, groupID uint64, name string, sizeBytes int) *simulatedRecord {
	data := getRandomBytes()[random.IntN(maxImportBytes):][:sizeBytes]
	return &simulatedRecord{
		name: name, data: data, faultOffset: random.IntN(sizeBytes), faultDelay: drawDuration(random, drawElement(random, 100*time.Millisecond, 15*time.Second)),
		fault: drawElement(random, noClientFault, noClientFault, noClientFault, noClientFault, sourceFails, sourceStalls, contextEnds, commitOmitted),
		header: &api.UploadHeader{
			GroupId: groupID, Options: &api.AppendOptions{IdempotencyKey: drawElement(random, "", name, name)},
			SizeBytes: drawElement(random, nil, new(uint64(sizeBytes))), Digest: drawElement(random, nil, api.ComputeDigest(data)),
			UploadId: drawElement(random, nil, api.ComputeDigest([]byte(name))),
		},
	}
}

// stallingReader yields nothing for duration.
type stallingReader struct {
	ctx      context.Context
	duration time.Duration
}

func (r stallingReader) Read([]byte) (int, error) {
	if !wakeup.Sleep(r.ctx, r.duration) {
		return 0, r.ctx.Err()
	}
	return 0, io.EOF
}

// appendRecord retries after a refusal, and with a key also after an unknown outcome.
func (g *simulatedGroup) appendRecord(ctx context.Context, record *simulatedRecord) {
	for index, fault := 0, record.fault; index < maxAttemptCount; index, fault = index+1, noClientFault {
		err := g.runAttempt(ctx, record, index, index, fault)
		if api.GetCode(err) == api.Code_CODE_KEY_CONFLICT {
			// An earlier attempt is in the log, so the attempt with its metadata is a duplicate.
			for earlier := 0; earlier < index && err != nil; earlier++ {
				err = g.runAttempt(ctx, record, maxAttemptCount+earlier, earlier, noClientFault)
			}
			return
		}
		isRetryable := record.header.Options.IdempotencyKey != "" || api.AsError(err).GetOutcome() == api.Outcome_OUTCOME_REFUSED
		if err == nil || !isRetryable || !wakeup.Sleep(ctx, 20*time.Millisecond<<index) {
			return
		}
	}
}

// runAttempt sends the record with the name of the attempt at metadataIndex as its metadata.
func (g *simulatedGroup) runAttempt(ctx context.Context, record *simulatedRecord, index, metadataIndex int, fault clientFault) error {
	p, attempt := g.findLeaderProcess(ctx), g.beginAttempt(record, index, metadataIndex)
	response, err := sendRecord(ctx, p, attempt, fault)
	if p.hasLostPower.Load() {
		response, err = nil, api.Unknownf(api.Code_CODE_UNAVAILABLE, "%s lost power", p.config.Address)
	}
	g.finishAttempt(attempt, response, api.AsError(err))
	return err
}

func sendRecord(ctx context.Context, p *process, attempt *appendAttempt, fault clientFault) (*api.AppendResponse, error) {
	record, timeout := attempt.record, 20*time.Second
	if fault == contextEnds {
		timeout = record.faultDelay
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	header, head, tail := record.header.CloneVT(), bytes.NewReader(record.data[:record.faultOffset]), bytes.NewReader(record.data[record.faultOffset:])
	header.Metadata = []byte(attempt.metadata)
	switch fault {
	case sourceFails:
		return p.AppendFrom(ctx, header, io.MultiReader(head, iotest.ErrReader(errors.New("the client disconnected"))))
	case sourceStalls:
		return p.AppendFrom(ctx, header, io.MultiReader(head, stallingReader{ctx, record.faultDelay}, tail))
	case commitOmitted:
		if upload, err := p.BeginUpload(ctx, header); err == nil {
			_, _ = upload.Stage(ctx, io.MultiReader(head, tail), nil) // Either way, nothing may be appended.
			upload.Close()
		}
		return nil, api.Refusedf(api.Code_CODE_INVALID_ARGUMENT, "the client did not commit")
	default:
		return p.AppendFrom(ctx, header, io.MultiReader(head, tail))
	}
}

// findLeaderProcess returns a node that takes itself for the leader, or any node after a timeout.
func (g *simulatedGroup) findLeaderProcess(ctx context.Context) (p *process) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	for {
		for _, h := range g.simulation.hosts {
			p = h.process.Load()
			status, _ := p.GetGroup(ctx, &api.GetGroupRequest{GroupId: g.id, Consistency: api.Consistency_CONSISTENCY_FOLLOWER})
			if status.GetLeader() == p.config.Address {
				return p
			}
		}
		if !wakeup.Sleep(ctx, pollInterval) {
			return p
		}
	}
}

// downloadRecord reads the record at a relative position of a replica's log. It may fail, but not yield wrong bytes.
func (g *simulatedGroup) downloadRecord(ctx context.Context, p *process, position float64) {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	status, err := p.GetGroup(ctx, &api.GetGroupRequest{GroupId: g.id, Consistency: api.Consistency_CONSISTENCY_FOLLOWER})
	if err != nil {
		return
	}
	offset := status.FirstOffset + uint64(position*float64(status.NextOffset-status.FirstOffset))
	var record *api.Record
	var data []byte
	err = p.ReadRecord(ctx, &api.ReadRecordRequest{GroupId: g.id, Offset: offset, Consistency: api.Consistency_CONSISTENCY_FOLLOWER}, func(response *api.ReadRecordResponse) error {
		if data = append(data, response.Data...); record == nil {
			record = response.Record
		}
		return nil
	})
	if record != nil && !p.hasLostPower.Load() {
		expected := g.observeRecord(record)
		assert.True(g.t, bytes.HasPrefix(expected, data) && (err != nil || len(data) == len(expected)), "%s served wrong bytes at offset %d", p.config.Address, offset)
		g.simulation.recordEvent("download", "group", g.id, "offset", offset, "error", err)
	}
}

// consumeLog truncates all but keptCount records, after the model has seen them.
func (g *simulatedGroup) consumeLog(ctx context.Context, keptCount uint64) {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	p := g.findLeaderProcess(ctx)
	nextOffset, err := g.copyLog(ctx, p)
	if err != nil || nextOffset <= keptCount {
		return
	}
	beforeOffset := nextOffset - keptCount
	g.updateModel(func() { g.maxFirstOffset = max(g.maxFirstOffset, beforeOffset) })
	_, err = p.Execute(ctx, &api.CommandRequest{GroupId: g.id, Command: &api.CommandRequest_Truncate{Truncate: &api.Truncate{BeforeOffset: beforeOffset}}})
	if err == nil && !p.hasLostPower.Load() {
		g.updateModel(func() { g.minFirstOffset = max(g.minFirstOffset, beforeOffset) })
		g.simulation.recordEvent("truncation", "group", g.id, "before_offset", beforeOffset)
	}
}
