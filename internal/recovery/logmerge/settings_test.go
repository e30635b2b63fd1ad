package logmerge

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

// commandSink also collects the commands.
type commandSink struct {
	recordingSink
	commands []*pb.Command
}

func (s *commandSink) AppendEntry(entry logstore.RaftEntry) error {
	body := &pb.Entry{}
	require.NoError(s.t, body.UnmarshalVT(entry.Data))
	if body.Command != nil {
		s.commands = append(s.commands, body.Command)
	}
	return s.recordingSink.AppendEntry(entry)
}

func TestBeforeOffsetKeepsTheLaterSettingsThatTheStateLacks(t *testing.T) {
	t.Parallel()
	setCursor := func(name string, offset uint64) *pb.Command {
		return &pb.Command{Kind: &pb.Command_SetCursor{SetCursor: &api.Cursor{Name: name, Offset: offset}}}
	}
	listSettings := func(nextOffset uint64) []*pb.Command {
		return []*pb.Command{
			{Kind: &pb.Command_SetRetention{SetRetention: &api.Retention{}}}, {Kind: &pb.Command_DeleteCursor{DeleteCursor: "deleted"}},
			setCursor("rewound", 1), setCursor("ahead", nextOffset),
			{Kind: &pb.Command_Fence{Fence: &api.Fence{Epoch: 7}}, FenceOffset: &nextOffset}, {Kind: &pb.Command_Seal{Seal: true}},
		}
	}
	log := modelLog{}.addEntry(2, 2).addEntry(2, 2)
	dropped := []*pb.Command{setCursor("rewound", 4), setCursor("deleted", 4), {Kind: &pb.Command_Truncate{Truncate: &pb.Truncation{BeforeOffset: 1}}}}
	for _, command := range append(dropped, listSettings(4)...) {
		log = log.addCommand(command)
	}
	sources := Sources{Nodes: []Source{newSource(log, log, 3)}}
	for _, beforeOffset := range []uint64{2, 3} {
		for stateIndex, appliedCount := range map[uint64]int{1: 0, log.getLast().Index - 2: 4, log.getLast().Index: 6} {
			described, err := sources.DescribeLog(t.Context())
			require.NoError(t, err)
			described.State = &pb.GroupState{Index: stateIndex}
			sink := &commandSink{recordingSink: recordingSink{t: t, records: map[uint64]string{}}, commands: []*pb.Command{}}
			result, err := sources.Merge(t.Context(), described, &pb.CloneRequest{Group: &pb.Descriptor{}, BeforeOffset: &beforeOffset}, sink)
			require.NoError(t, err)
			require.EqualExportedValues(t, listSettings(beforeOffset)[appliedCount:], sink.commands)
			require.LessOrEqual(t, result.State.Index, sink.last.Index-uint64(len(sink.commands)))
			require.Len(t, sink.records, int(beforeOffset))
		}
	}
}
