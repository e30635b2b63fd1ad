package client

import (
	"context"
	"sync"
)

// ImportMonitor reports how much of an import is saved. It writes nothing, and needs only the read role.
type ImportMonitor struct {
	client  *Client
	options ImportOptions
	// digests lets a later GetStatus skip the sources that have not changed.
	digests sync.Map
}

// NewImportMonitor uses the JobID, SkipAmbiguous, MaxInFlight, Timeout and OnCheck of options.
func (c *Client) NewImportMonitor(options ImportOptions) *ImportMonitor {
	return &ImportMonitor{client: c, options: ImportOptions{
		JobID: options.JobID, SkipAmbiguous: options.SkipAmbiguous, MaxInFlight: options.MaxInFlight, Timeout: options.Timeout, OnCheck: options.OnCheck,
	}}
}

// GetStatus applies the rule of Import to files, whose sources need not exist. A file is saved if its result is a Duplicate,
// in conflict if Err is CODE_KEY_CONFLICT, unknown after any other Err, and otherwise missing, as are the files of a group
// that does not exist. It waits for an unavailable group only as long as an election takes. The error is that of invalid arguments.
func (m *ImportMonitor) GetStatus(ctx context.Context, files []ImportFile) ([]ImportResult, error) {
	plan, err := m.client.newImportPlan(files, m.options)
	if err != nil {
		return nil, err
	}
	runImport(ctx, plan, true)
	results, _ := plan.Results() // Each result has its own error.
	return results, nil
}
