package cli

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
)

var emptyDigest = api.ComputeDigest(nil)

// fileResult is what import, its dry run or import-status has found for one file.
type fileResult struct {
	importFile
	client.ImportResult
}

// getPlannedState returns the state for a dry run.
func (r *fileResult) getPlannedState() string {
	switch code := api.GetCode(r.Err); {
	case code == api.Code_CODE_KEY_CONFLICT:
		return "conflict"
	case code == api.Code_CODE_UNAVAILABLE, code == api.Code_CODE_TIMEOUT:
		return "unknown"
	case r.Err != nil:
		return "refused"
	case r.Duplicate:
		return "saved"
	}
	return "missing"
}

// getStatusState is getPlannedState for import-status, to which a file is unknown if it is ambiguous or cannot be checked.
func (r *fileResult) getStatusState() string {
	if state := r.getPlannedState(); state != "refused" && (r.Err == nil || !r.IsAmbiguous) {
		return state
	}
	return "unknown"
}

// getKnownSize returns nil for an absent source whose record, if it has one, was sent without a size.
func (r *fileResult) getKnownSize() *int64 {
	if sizeBytes := cmp.Or(r.SizeBytes, r.getSizeBytes()); sizeBytes > 0 || r.sizeBytes != nil || r.info != nil || bytes.Equal(r.Digest, emptyDigest) {
		return &sizeBytes
	}
	return nil
}

// fileOutput is the JSON form of a fileResult.
type fileOutput struct {
	Offset *uint64 `json:"offset"`
	// appendOutput is set only by an import that has saved or found the file.
	*appendOutput
	State     string `json:"state"`
	Group     string `json:"group"`
	Path      string `json:"path"`
	ID        string `json:"id,omitempty"`
	SizeBytes *int64 `json:"size_bytes"`
	Digest    string `json:"digest"`
	Error     string `json:"error,omitempty"`
	Code      string `json:"code,omitempty"`
	Outcome   string `json:"outcome,omitempty"`
	IsBlocked bool   `json:"blocked,omitempty"`
	// Overrides holds the manifest columns, as COLUMN=VALUE, of which each resolves a conflict.
	Overrides []string `json:"overrides,omitempty"`
}

func (r *fileResult) buildOutput(state string) fileOutput {
	output := fileOutput{
		State: state, Group: r.group, Path: r.path, ID: r.id, SizeBytes: &r.SizeBytes, Digest: hex.EncodeToString(r.Digest), Overrides: listResolvingColumns(r.Conflict),
	}
	if failure := api.AsError(r.Err); failure != nil {
		output.Error, output.Code, output.Outcome, output.IsBlocked = r.Err.Error(), failure.Code.Label(), failure.Outcome.Label(), r.IsBlocked
	} else if state != "missing" {
		output.Offset = &r.Offset
	}
	return output
}

// print writes one line. detail is a further column of the text form, with its tab.
func (o fileOutput) print(writer io.Writer, isJSON bool, detail string) error {
	if isJSON {
		return printJSON(writer, o)
	}
	_, err := fmt.Fprintf(writer, "%s\t%s\t%s\t%s%s\n", cmp.Or(formatOptional(o.Offset), "-"), o.Group, o.State, escapeText(o.Path), detail)
	return err
}

// summarize prints the totals to standard error and returns the failures.
func (c *importCommand) summarize(results []client.ImportResult, elapsed time.Duration, hasSent bool) error {
	var (
		savedCount, duplicateCount int
		savedBytes                 uint64
	)
	for _, result := range results {
		switch {
		case result.Err != nil:
		case result.Duplicate:
			duplicateCount++
		default:
			savedCount++
			savedBytes += uint64(result.SizeBytes)
		}
	}
	hasTimedOut := slices.ContainsFunc(results, func(result client.ImportResult) bool { return errors.Is(result.Err, context.DeadlineExceeded) })
	isUnsent := !hasSent && !hasTimedOut && !c.keepsGoing
	err := c.joinFailures(results, isUnsent)
	if !c.json && (!isUnsent || err == nil) {
		fmt.Fprintf(c.report, "imported %d files (%s) in %v at %s/s; %d were already imported\n", savedCount,
			formatSize(savedBytes), elapsed.Round(time.Millisecond), formatSize(uint64(float64(savedBytes)/elapsed.Seconds())), duplicateCount)
	}
	return err
}

// runDry prints the plan of each file and their totals, and returns the failures.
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
		result := fileResult{file, results[index]}
		counts[result.getPlannedState()]++
		_ = result.buildOutput(result.getPlannedState()).print(writer, c.json, "") // The writer's error is sticky.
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

// joinFailures returns the mistakes of single files, and each group's first other failure, which its later files share.
func (c *importCommand) joinFailures(results []client.ImportResult, isUnsent bool) error {
	var errs []error
	failedCount, failedGroups := 0, map[string]bool{}
	for index, result := range results {
		if result.Err == nil || result.IsBlocked && isUnsent {
			continue
		}
		failedCount++
		file := c.files[index]
		if !result.IsBlocked && (isMistakeOfFile(result.Err) || !failedGroups[file.group]) {
			failedGroups[file.group] = true
			errs = append(errs, errors.New(escapeText(fmt.Sprintf("%s%s: %v%s", file.origin, file.path, addOutcome(result.Err), c.getAdvice(file, result)))))
		}
	}
	summary := fmt.Sprintf("%d of %d files failed; rerunning the command imports only those", failedCount, len(results))
	switch isInterrupted := c.command.Context().Err() != nil; {
	case failedCount == 0:
		return nil
	case isInterrupted:
		return errors.New(summary)
	case isUnsent:
		summary = fmt.Sprintf("%d of %d files failed their checks, and nothing was sent", failedCount, len(results))
	default:
		summary += ". The first failure in each group"
	}
	return fmt.Errorf("%s:\n%w\n%s", summary, joinFirstErrors(errs), newCommandLine(c.args, c.command.Flags(), &c.importListFlags, c.files).formatAdvice(c.files, results))
}

func isMistakeOfFile(err error) bool {
	code := api.GetCode(err)
	return code == api.Code_CODE_KEY_CONFLICT || code == api.Code_CODE_TOO_LARGE || code == api.Code_CODE_INVALID_ARGUMENT || code == api.Code_CODE_DIGEST_MISMATCH
}

func (c *importCommand) getAdvice(file importFile, result client.ImportResult) string {
	switch code, columns := api.GetCode(result.Err), listResolvingColumns(result.Conflict); {
	case columns != nil && file.origin != "":
		return "; the column " + strings.Join(columns, " or ") + " in this row resolves that"
	case columns == nil && result.Conflict != nil && c.savedOffsets[file.group] != nil:
		return "; if the other is a file that saved_offsets stands for, import the full list instead"
	case code == api.Code_CODE_GROUP_NOT_FOUND:
		return "; --create creates missing groups"
	case errors.Is(result.Err, context.DeadlineExceeded):
		return "; --timeout sets how long the import waits"
	}
	return ""
}
