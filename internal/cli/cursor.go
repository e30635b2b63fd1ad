package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
)

func newCursorCommand(options *globalOptions) *cobra.Command {
	return newParentCommand("cursor", "Manage cursors, the next offsets that named consumers need",
		newSimpleCommand("list GROUP", "List a group's cursors", options.withGroupCall(buildCursorRows, fetchGroupStatus)),
		newCursorSetCommand(options),
		newSimpleCommand("delete GROUP NAME", "Delete a cursor", options.withGroupCall(buildCursorRows, deleteCursor)))
}

func buildCursorRows(status *api.GroupStatus) [][]any {
	rows := [][]any{{"CURSOR", "OFFSET", "LAG"}}
	for _, cursor := range status.GetCursors() {
		rows = append(rows, []any{cursor.GetName(), cursor.GetOffset(), status.GetNextOffset() - cursor.GetOffset()})
	}
	return rows
}

func fetchGroupStatus(ctx context.Context, group *client.Group, _ []string) (*api.GroupStatus, error) {
	return group.GetStatus(ctx, client.ReadOptions{})
}

func newCursorSetCommand(options *globalOptions) *cobra.Command {
	var atSnapshot, rewind bool
	command := newCommand("set GROUP NAME {OFFSET | --at-snapshot}", "Create or move a cursor")
	command.Args = requireArgs(2, 3)
	command.RunE = func(command *cobra.Command, args []string) error {
		if atSnapshot == (len(args) == 3) || (atSnapshot && rewind) {
			return errors.New("expected either OFFSET, with an optional --rewind, or --at-snapshot")
		}
		var offset offsetValue
		if !atSnapshot {
			if err := offset.Set(args[2]); err != nil {
				return fmt.Errorf("invalid OFFSET %q: %w", args[2], err)
			}
		}
		return options.runGroupCall(command, args[0], buildCursorRows, func(ctx context.Context, group *client.Group) (*api.GroupStatus, error) {
			switch {
			case atSnapshot:
				return group.SetCursorAtSnapshot(ctx, args[1])
			case rewind:
				return group.RewindCursor(ctx, args[1], uint64(offset))
			default:
				return advanceCursor(ctx, group, args[1], uint64(offset))
			}
		})
	}
	command.Flags().BoolVar(&atSnapshot, "at-snapshot", false, "use the first offset that the latest snapshot does not cover")
	command.Flags().BoolVar(&rewind, "rewind", false, "allow the cursor to move to a lower offset")
	return command
}

// advanceCursor reports the request that the server ignores: a lower offset.
func advanceCursor(ctx context.Context, group *client.Group, name string, offset uint64) (*api.GroupStatus, error) {
	status, err := group.SetCursor(ctx, name, offset)
	for _, cursor := range status.GetCursors() {
		if cursor.GetName() == name && cursor.GetOffset() > offset {
			return nil, fmt.Errorf("cursor %s stays at offset %d; moving it back to %d needs --rewind", name, cursor.GetOffset(), offset)
		}
	}
	return status, err
}

func deleteCursor(ctx context.Context, group *client.Group, args []string) (*api.GroupStatus, error) {
	return group.DeleteCursor(ctx, args[1])
}
