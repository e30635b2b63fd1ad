package cli

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"fmt"
	"io"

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
