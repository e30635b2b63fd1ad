package logstore

import (
	"bytes"
	"fmt"
	"strconv"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/scheduler"
	"github.com/milvale/sidelog/internal/storage/sidestore"
)

// A script has one command per line. Each change is one write, which stays
// pending until "commit".
//
//	create gG
//	append gG index=I term=T ENTRY...   ENTRY is @LABEL, @LABEL:BYTES, record sizes such as 10,20, or - for no data
//	truncate gG before=OFFSET
//	snapshot gG index=I term=T
//	remove gG
//	vote gG term=T
//	key gG id=K offset=OFFSET
//	pin gG @LABEL                       stages the payload if necessary
//	clone gG @LABEL from=GROUP          pins a hard link to the payload of GROUP
//	link gG index=I term=T @LABEL       names a side file but commits no reference
//	upload gG                           starts an upload that runs until close; needs virtual time
//	format1                             moves the committed entries to Pebble
//	checkpoint | compact                of the segment log
//	unpin | commit | kill | close | open

func (n *testNode) runScript(script string) {
	for line := range strings.Lines(script) {
		n.runCommand(line)
	}
}

type command struct {
	name    string
	groupID uint64
	values  map[string]uint64
	entries []string
}

func (n *testNode) parseNumber(text string) uint64 {
	number, err := strconv.ParseUint(text, 10, 64)
	require.NoError(n.t, err)
	return number
}

func (n *testNode) parseCommand(fields []string) command {
	c := command{name: fields[0], values: map[string]uint64{}}
	for _, field := range fields[1:] {
		if name, value, found := strings.Cut(field, "="); found {
			c.values[name] = n.parseNumber(value)
		} else if field[0] == 'g' {
			c.groupID = n.parseNumber(field[1:])
		} else {
			c.entries = append(c.entries, field)
		}
	}
	return c
}

func (n *testNode) runCommand(line string) {
	fields := strings.Fields(line)
	if len(fields) == 0 {
		return
	}
	switch c := n.parseCommand(fields); c.name {
	case "commit":
		require.NoError(n.t, n.commit())
		n.waitForUnlinks()
	case "format1":
		n.moveEntriesToPebble()
	case "checkpoint":
		require.NoError(n.t, n.store.WriteCheckpoint(n.t.Context()))
	case "compact":
		require.NoError(n.t, n.store.CompactSegments(n.t.Context()))
	case "kill":
		n.kill()
	case "close":
		n.close()
	case "open":
		n.open()
	case "pin":
		n.pins = append(n.pins, n.pinPayload(c.groupID, c.entries[0]))
	case "clone":
		source := n.pinPayload(c.values["from"], c.entries[0])
		defer source.Unpin()
		clone, err := source.Clone(c.groupID)
		require.NoError(n.t, err)
		n.pins = append(n.pins, clone)
	case "upload":
		var err error
		n.upload, err = n.files.Stage(sidestore.StageRequest{GroupID: c.groupID, UploadID: makeUploadID("running"), SizeBytes: 1, Class: scheduler.ClassImport})
		require.NoError(n.t, err)
	case "unpin":
		for _, pin := range n.pins {
			pin.Discard()
		}
		n.pins = nil
		n.waitForUnlinks()
	case "link":
		payload := n.pinPayload(c.groupID, c.entries[0])
		defer payload.Unpin()
		name := sidestore.FileName{GroupID: c.groupID, Index: c.values["index"], Term: c.values["term"]}
		_, err := n.files.Link([]sidestore.Link{{Payload: payload, Name: name}})
		require.NoError(n.t, err)
	default:
		n.changeLog(c)
	}
}

func (n *testNode) pinPayload(groupID uint64, entry string) *sidestore.Payload {
	payload, err := n.stagePayload(groupID, strings.TrimPrefix(entry, "@"))
	require.NoError(n.t, err)
	return payload
}

func makeCheckpoint(appliedIndex uint64) *pb.Checkpoint {
	return &pb.Checkpoint{AppliedIndex: appliedIndex, State: &pb.GroupState{Index: appliedIndex}, Descriptors: []*pb.Descriptor{{Index: 1}}}
}

// changeLog applies c to the log and to its model.
func (n *testNode) changeLog(c command) {
	if n.models[c.groupID] == nil {
		n.models[c.groupID] = &modelLog{}
	}
	log, model := n.logs[c.groupID], n.models[c.groupID]
	switch c.name {
	case "create":
		*model = modelLog{exists: true, tombstone: model.tombstone, replicaID: model.tombstone + 1}
		log = n.store.NewLog(c.groupID, model.replicaID)
		n.logs[c.groupID] = log
		restoreSnapshot(log, model, Position{Index: 1, Term: 1})
	case "snapshot":
		// The totals of another replica's log are unrelated to this one's.
		index := c.values["index"]
		restoreSnapshot(log, model, Position{index, c.values["term"], 10 * index, 1000 * index, 100000 * index, index})
	case "append":
		n.appendEntries(log, model, c)
	case "truncate":
		model.truncate(c.values["before"])
		truncation := &pb.Truncation{BeforeOffset: c.values["before"], ThroughIndex: model.baseIndex}
		require.NoError(n.t, log.Truncate(truncation, makeCheckpoint(model.appliedIndex)))
	case "vote":
		model.term, model.vote = c.values["term"], model.replicaID
		log.SetHardState(model.term, model.vote, model.appliedIndex)
	case "key":
		hash := KeyHash{byte(c.values["id"])}
		model.keys[hash[0]] = c.values["offset"]
		log.PutKey(&pb.KeyRecord{KeyHash: hash[:], Result: &pb.AppendResult{Offset: c.values["offset"]}})
	case "remove":
		*model = modelLog{tombstone: model.replicaID}
		delete(n.logs, c.groupID)
		n.queueWrite(log, log.Destroy(model.tombstone))
		return
	default:
		n.t.Fatalf("unknown command %q", c.name)
	}
	n.queueWrite(log, log.TakeWrite())
}

func restoreSnapshot(log *Log, model *modelLog, base Position) {
	model.baseIndex, model.baseTerm, model.appliedIndex = base.Index, base.Term, base.Index
	model.baseOffset, model.firstOffset = base.NextOffset, base.NextOffset
	model.entries = nil
	if model.keys == nil {
		model.keys = map[byte]uint64{}
	}
	log.Restore(base, makeCheckpoint(base.Index))
}

func (n *testNode) appendEntries(log *Log, model *modelLog, c command) {
	first, term := c.values["index"], c.values["term"]
	model.entries = model.entries[:first-model.baseIndex-1]
	var entries []RaftEntry
	for i, text := range c.entries {
		entry, body := modelEntry{term: term}, &pb.Entry{}
		switch {
		case text[0] == '@':
			payload := n.pinPayload(c.groupID, text)
			defer payload.Unpin()
			entry.label, entry.recordSizes, body.Payload = text[1:], []int{0}, payload.PayloadInfo()
		case text != "-":
			for size := range strings.SplitSeq(text, ",") {
				entry.recordSizes = append(entry.recordSizes, int(n.parseNumber(size)))
			}
		}
		if len(entry.recordSizes) > 0 {
			body.Batches = []*pb.Batch{makeBatch(entry.recordSizes, fmt.Sprint(first+uint64(i), term))}
		}
		var err error
		entry.data, err = body.MarshalVT()
		require.NoError(n.t, err)
		model.entries = append(model.entries, entry)
		entries = append(entries, RaftEntry{Index: first + uint64(i), Term: term, Data: entry.data})
	}
	require.NoError(n.t, log.Append(entries))
}

// makeBatch fills records with pattern, and makes a quarter of each record's bytes metadata.
func makeBatch(recordSizes []int, pattern string) *pb.Batch {
	batch := &pb.Batch{RecordCount: uint32(len(recordSizes))}
	for _, sizeBytes := range recordSizes {
		record := bytes.Repeat([]byte(pattern), sizeBytes)[:sizeBytes]
		batch.Records = pb.AppendRecord(batch.Records, record[:sizeBytes/4], record[sizeBytes/4:])
		batch.InlineBytes += uint64(sizeBytes)
	}
	return batch
}
