package cli

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
)

// fileStateOutput is the JSON form of a file that a command has not saved: one of --dry-run or import-status, or a failed one.
type fileStateOutput struct {
	Offset *uint64 `json:"offset"`
	fileOutput
	Error     string `json:"error,omitempty"`
	Code      string `json:"code,omitempty"`
	Outcome   string `json:"outcome,omitempty"`
	IsBlocked bool   `json:"blocked,omitempty"`
	// Overrides holds the manifest columns, as COLUMN=VALUE, of which each resolves a conflict.
	Overrides []string `json:"overrides,omitempty"`
}

func newFileStateOutput(file importFile, state string, result client.ImportResult) fileStateOutput {
	output := fileStateOutput{fileOutput: newFileOutput(file, state, result), Overrides: listResolvingColumns(result.Conflict)}
	if failure := api.AsError(result.Err); failure != nil {
		output.Error, output.Code, output.Outcome, output.IsBlocked = result.Err.Error(), failure.Code.Label(), failure.Outcome.Label(), result.IsBlocked
	} else if result.Duplicate {
		output.Offset = &result.Offset
	}
	return output
}

// print uses the columns of an import unless isJSON. detail is a further column, with its tab.
func (o fileStateOutput) print(writer io.Writer, isJSON bool, detail string) error {
	if isJSON {
		return printJSON(writer, o)
	}
	_, err := fmt.Fprintf(writer, "%s\t%s\t%s\t%s%s\n", cmp.Or(formatOptional(o.Offset), "-"), o.Group, o.State, escapeText(o.Path), detail)
	return err
}

func getPlannedState(result client.ImportResult) string {
	switch {
	case api.GetCode(result.Err) == api.Code_CODE_KEY_CONFLICT:
		return "conflict"
	case api.GetCode(result.Err) == api.Code_CODE_UNAVAILABLE, api.GetCode(result.Err) == api.Code_CODE_TIMEOUT:
		return "unknown"
	case result.Err != nil:
		return "refused"
	case result.Duplicate:
		return "saved"
	}
	return "missing"
}

func (c *importCommand) runDry(ctx context.Context, logClient *client.Client) error {
	plan, err := logClient.PlanImport(ctx, c.buildRequestsWithEpochs(), c.options)
	if err != nil {
		return err
	}
	results, _ := plan.Results() // Each result has its own error.
	writer, counts := bufio.NewWriter(c.command.OutOrStdout()), map[string]int{}
	for index, file := range c.files {
		if c.createsGroups && api.GetCode(results[index].Err) == api.Code_CODE_GROUP_NOT_FOUND {
			results[index].Err = nil
			if epoch := c.getEpoch(file); epoch != 0 && !c.options.IgnoreFences {
				results[index].Err = api.Refusedf(api.Code_CODE_FENCED, "the new group %q would be at writer epoch 0, not %d", file.group, epoch)
			}
		}
		state := getPlannedState(results[index])
		counts[state]++
		_ = newFileStateOutput(file, state, results[index]).print(writer, c.json, "") // The writer's error is sticky.
	}
	if err := writer.Flush(); err != nil {
		return err
	}
	if !c.json {
		fmt.Fprintf(c.report, "dry run: %d files are saved, %d missing, %d in conflict and %d refused\n",
			counts["saved"], counts["missing"], counts["conflict"], counts["refused"])
	}
	return c.joinFailures(results, true)
}
