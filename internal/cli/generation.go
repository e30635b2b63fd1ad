package cli

import (
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/milvale/sidelog/internal/backup"
)

func newGenerationCommand(options *globalOptions) *cobra.Command {
	return newParentCommand("generation", "List, verify and prune the generations of a backup directory, without a cluster",
		newGenerationListCommand(options), newGenerationVerifyCommand(options), newGenerationPruneCommand(options))
}

// addGenerationFlag defines --generation, which is decimal because generation file names have leading zeros. Without it, number stays nil.
func addGenerationFlag(command *cobra.Command, number **uint64, usage string) {
	command.Flags().Func("generation", usage, func(text string) error {
		value, err := strconv.ParseUint(text, 10, 64)
		if *number = &value; err != nil {
			return errors.New("expected a generation number")
		}
		return nil
	})
}

// newDirectoryCommand returns a command whose only argument is a backup directory.
func newDirectoryCommand(name, short, generationUsage string, run func(command *cobra.Command, directory *backup.Directory, number *uint64) error) *cobra.Command {
	var number *uint64
	command := newSimpleCommand(name+" DIR", short, func(command *cobra.Command, args []string) error {
		directory, err := backup.NewDirectory(vfs.Default, args[0])
		if err != nil {
			return err
		}
		return run(command, directory, number)
	})
	addGenerationFlag(command, &number, generationUsage)
	return command
}

func newGenerationListCommand(options *globalOptions) *cobra.Command {
	return newDirectoryCommand("list", "List the generations", "list the groups of the generation with this `number` instead",
		func(command *cobra.Command, directory *backup.Directory, number *uint64) error {
			if number != nil {
				return listGenerationGroups(options, command, directory, *number)
			}
			generations, err := directory.ListGenerations()
			if err != nil {
				return err
			}
			rows := [][]any{{"GENERATION", "STATE", "STARTED", "CLUSTER", "GROUPS", "FAILED", "LOG SIZE"}}
			for _, g := range generations {
				rows = append(rows, []any{g.Generation, g.State, g.Time.Format(time.RFC3339), g.ClusterID, g.GroupCount, len(g.FailedGroups), formatSize(g.LogSizeBytes)})
			}
			return options.printRows(command, generations, rows)
		})
}

func listGenerationGroups(options *globalOptions, command *cobra.Command, directory *backup.Directory, number uint64) error {
	groups, err := directory.ListGroups(number)
	if err != nil {
		return err
	}
	rows := [][]any{{"GROUP", "ID", "FIRST", "NEXT", "LOG SIZE", "SAVED IN", "KEYS"}}
	for _, g := range groups {
		rows = append(rows, []any{g.Group, g.GroupID, g.FirstOffset, g.NextOffset, formatSize(g.LogSizeBytes), g.Generation, !g.LacksKeys})
	}
	return options.printRows(command, groups, rows)
}

func newGenerationVerifyCommand(options *globalOptions) *cobra.Command {
	return newDirectoryCommand("verify", "Check the checksum of every file that a generation (default: each) needs", "check only the generation with this `number`",
		func(command *cobra.Command, directory *backup.Directory, number *uint64) error {
			intact, err := directory.Verify(command.Context(), number)
			if len(intact) == 0 {
				return err
			}
			return errors.Join(err, options.printResult(command, map[string]any{"intact_generations": intact}, "intact generations: %v", intact))
		})
}

func newGenerationPruneCommand(options *globalOptions) *cobra.Command {
	var policy backup.PrunePolicy
	command := newDirectoryCommand("prune", "Remove generations, and the files that only they need; one that can be restored always stays", "remove the generation with this `number`",
		func(command *cobra.Command, directory *backup.Directory, number *uint64) error {
			policy.Generation = number
			result, err := directory.Prune(command.Context(), policy)
			if err != nil {
				return err
			}
			verb := "removed"
			if policy.DryRun {
				verb = "would remove"
			}
			note := ""
			if numbers := result.UnconfirmedGenerations; len(numbers) > 0 {
				note = fmt.Sprintf("; generations %v keep their unconfirmed copies, which --accept-replaced removes", numbers)
			}
			return options.printResult(command, result, "%s generations %v: %d files, %s%s", verb, result.Generations, result.FileCount, formatSize(result.SizeBytes), note)
		})
	flags := command.Flags()
	flags.IntVar(&policy.KeepLast, "keep-last", 0, "keep this many complete generations, and the partial ones after the oldest of them")
	flags.DurationVar(&policy.KeepWithin, "keep-within", 0, "keep the generations that are at most this much older than the latest complete one")
	flags.BoolVar(&policy.AcceptReplaced, "accept-replaced", false, "also remove the last copies of records whose truncation or deletion is unconfirmed")
	flags.BoolVar(&policy.DryRun, "dry-run", false, "only show what would be removed")
	return command
}
