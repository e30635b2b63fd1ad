package cli

import (
	"bufio"
	"encoding/hex"
	"fmt"
	"strconv"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
)

// plannedOutput is the JSON form of a file of --dry-run.
type plannedOutput struct {
	Offset    *uint64 `json:"offset"`
	State     string  `json:"state"`
	Group     string  `json:"group"`
	Path      string  `json:"path"`
	SizeBytes int64   `json:"size_bytes"`
	Digest    string  `json:"digest"`
	Error     string  `json:"error,omitempty"`
}

func newPlannedOutput(file importFile, result client.ImportResult) plannedOutput {
	output := plannedOutput{State: "missing", Group: file.group, Path: file.path, SizeBytes: file.info.Size(), Digest: hex.EncodeToString(result.Digest)}
	switch {
	case api.GetCode(result.Err) == api.Code_CODE_KEY_CONFLICT:
		output.State, output.Error = "conflict", result.Err.Error()
	case result.Err != nil:
		output.State, output.Error = "refused", result.Err.Error()
	case result.Duplicate:
		output.State, output.Offset = "saved", &result.Offset
	}
	return output
}

// printImportPlan prints the lines of --dry-run, in the columns of an import.
func printImportPlan(s *session, files []importFile, results []client.ImportResult) error {
	writer, counts := bufio.NewWriter(watchedWriter{s.command.OutOrStdout(), s.watchdog}), map[string]int{}
	for index, file := range files {
		output, offset := newPlannedOutput(file, results[index]), "-"
		if counts[output.State]++; output.Offset != nil {
			offset = strconv.FormatUint(*output.Offset, 10)
		}
		if s.json {
			_ = printJSON(writer, output) // The writer's error is sticky.
		} else {
			fmt.Fprintf(writer, "%s\t%s\t%s\t%s\n", offset, file.group, output.State, escapeText(file.path))
		}
	}
	err := writer.Flush()
	if !s.json {
		fmt.Fprintf(s.command.ErrOrStderr(), "dry run: %d files are saved, %d missing, %d in conflict and %d refused\n",
			counts["saved"], counts["missing"], counts["conflict"], counts["refused"])
	}
	return err
}

// listImportErrors returns the errors of single files, and each group's first
// other failure, which makes its later files fail too.
func listImportErrors(files []importFile, results []client.ImportResult) (errs []error, failedCount int) {
	failedGroups := map[string]bool{}
	for index, result := range results {
		if result.Err == nil {
			continue
		}
		failedCount++
		file, advice := files[index], ""
		switch code := api.GetCode(result.Err); {
		case result.IsAmbiguous:
			advice = "; a new --job-id imports it as a new file, and --skip-ambiguous treats it as saved"
		case code == api.Code_CODE_KEY_CONFLICT:
			advice = fmt.Sprintf("; to save this version as a new record and go on with the job, add --correct %q", file.path)
		case code != api.Code_CODE_TOO_LARGE && failedGroups[file.group]:
			continue
		}
		failedGroups[file.group] = true
		errs = append(errs, fmt.Errorf("%s%s: %w%s", file.origin, escapeText(file.path), addOutcome(result.Err), advice))
	}
	return errs, failedCount
}

// checkImportPlan returns the reasons for which the import cannot start.
func checkImportPlan(files []importFile, results []client.ImportResult) error {
	errs, failedCount := listImportErrors(files, results)
	if failedCount == 0 {
		return nil
	}
	return fmt.Errorf("%d of %d files failed their checks, and nothing was sent:\n%w", failedCount, len(files), joinFirstErrors(errs))
}
