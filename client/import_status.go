package client

import (
	"context"
	"sync"
)

// ImportMonitor reports how much of an import is saved. It writes nothing, and needs only the read role.
type ImportMonitor struct {
	client  *Client
	options ImportOptions
	// digests maps a digestKey to its digest, so that a later GetStatus reads only the sources that have changed.
	digests sync.Map
}

// digestKey is one version of a source, with the SHA-256 that it was verified to have, if any.
type digestKey struct {
	path, sha256 string
	info         ObjectInfo
}

// NewImportMonitor uses the JobID, SkipAmbiguous, MaxInFlight, Timeout and OnCheck of options.
func (c *Client) NewImportMonitor(options ImportOptions) *ImportMonitor {
	return &ImportMonitor{client: c, options: ImportOptions{
		JobID: options.JobID, SkipAmbiguous: options.SkipAmbiguous, MaxInFlight: options.MaxInFlight, Timeout: options.Timeout, OnCheck: options.OnCheck,
		AllowOpenFiles: true,
	}}
}

// GetStatus applies the rule of Import to files. It reads each local source without a SHA256, once, and presumes that
// a source that it cannot see is unchanged. It waits for an unavailable group only as long as an election takes.
//
// A file is saved if its result is a Duplicate, and missing if it has no Err, also if its group does not exist. It is in conflict if Err
// is CODE_KEY_CONFLICT without IsAmbiguous. After any other Err its state is unknown. The returned error is that of invalid arguments.
func (m *ImportMonitor) GetStatus(ctx context.Context, files []ImportFile) ([]ImportResult, error) {
	plan, err := m.client.newImportPlan(files, m.options)
	if err != nil {
		return nil, err
	}
	plan.statusDigests = &m.digests
	runImport(ctx, plan, true)
	results, _ := plan.Results() // Each result has its own error.
	return results, nil
}
