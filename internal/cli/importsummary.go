package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
)

// summarize prints the totals to standard error and returns the failures.
func (c *importCommand) summarize(results []client.ImportResult, elapsed time.Duration, hasSent bool) error {
	var (
		savedCount, duplicateCount int
		savedBytes                 uint64
	)
	for index, result := range results {
		if result.Duplicate && result.MovedFrom != "" {
			fmt.Fprintf(c.report, "%s counts as moved from %s, which is saved at offset %d; a new --job-id imports it again\n",
				escapeText(c.files[index].path), escapeText(result.MovedFrom), result.Offset)
		}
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
		return fmt.Errorf("%d of %d files failed their checks, and nothing was sent:\n%w", failedCount, len(results), joinFirstErrors(errs))
	}
	return fmt.Errorf("%s. The first failure in each group:\n%w", summary, joinFirstErrors(errs))
}

func isMistakeOfFile(err error) bool {
	code := api.GetCode(err)
	return code == api.Code_CODE_KEY_CONFLICT || code == api.Code_CODE_TOO_LARGE || code == api.Code_CODE_INVALID_ARGUMENT || code == api.Code_CODE_DIGEST_MISMATCH
}

func (c *importCommand) getAdvice(file importFile, result client.ImportResult) string {
	switch code := api.GetCode(result.Err); {
	case result.IsAmbiguous && c.jobID == "":
		return "; a new --job-id imports it as a new file, and --skip-ambiguous treats it as saved"
	case result.IsAmbiguous:
		return "; a list with both files imports it as a new file, and --skip-ambiguous treats it as saved"
	case code == api.Code_CODE_KEY_CONFLICT:
		return fmt.Sprintf("; to save this version as a new record and go on with the job, add --correct %q; if it is another file, give it an id in a manifest", file.path)
	case code == api.Code_CODE_GROUP_NOT_FOUND:
		return "; --create creates missing groups"
	case errors.Is(result.Err, context.DeadlineExceeded):
		return "; --timeout sets how long the import waits"
	}
	return ""
}
