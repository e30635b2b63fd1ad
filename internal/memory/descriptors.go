package memory

import (
	"fmt"

	"golang.org/x/sys/unix"
)

const (
	minDescriptorCount = 256
	// maxDescriptorCount stands for an unlimited count.
	maxDescriptorCount = 1 << 20
)

// DescriptorBudget divides the process's limit on file descriptors (I8). What it
// does not name is left to side files and to the connections that the node dials.
type DescriptorBudget struct {
	// ClientCount and PeerCount limit the accepted connections that are admitted, and PendingCount all others.
	ClientCount, PeerCount, PendingCount int
	// UploadCount limits the uploads, which each have a file and connections to followers.
	UploadCount int
	// DownloadCount limits the side files that are open for clients' reads.
	DownloadCount int
	// MainStoreCount limits the files that the main store keeps open.
	MainStoreCount int
}

// GetDescriptorBudget divides RLIMIT_NOFILE, which the Go runtime has raised to its hard limit.
// With an error it returns the budget of the smallest supported limit.
func GetDescriptorBudget() (DescriptorBudget, error) {
	var limit unix.Rlimit
	err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit)
	if err == nil && limit.Cur < minDescriptorCount {
		err = fmt.Errorf("the limit on open files (ulimit -n) is %d, expected at least %d", limit.Cur, minDescriptorCount)
	}
	count := int(min(max(limit.Cur, minDescriptorCount), maxDescriptorCount))
	return DescriptorBudget{
		ClientCount: count / 4, PeerCount: count / 6, PendingCount: count / 8, UploadCount: count / 32, MainStoreCount: count / 8,
		DownloadCount: count / 16,
	}, err
}
