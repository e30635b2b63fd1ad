package bench

import (
	"crypto/tls"
	"time"

	"github.com/milvale/sidelog/internal/security"
)

const certificateLifetime = 365 * 24 * time.Hour

// generateCertificates fills directory with an authority, one certificate for
// all local nodes and one for an administrator, whose configuration it returns.
func generateCertificates(directory string, nodeIPs []string) (*tls.Config, error) {
	if _, err := security.CreateAuthority(directory, certificateLifetime); err != nil {
		return nil, err
	}
	options := security.IssueOptions{AuthorityDirectory: directory, OutputDirectory: directory, Lifetime: certificateLifetime}
	if _, err := security.IssueNode(options, nodeIPs); err != nil {
		return nil, err
	}
	if _, err := security.IssueClient(options, security.DefaultClientName, []security.Grant{{Role: security.RoleAdmin}}); err != nil {
		return nil, err
	}
	return security.LoadClientTLS(directory, security.DefaultClientName)
}
