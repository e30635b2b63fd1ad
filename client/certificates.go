package client

import (
	"context"

	"github.com/milvale/sidelog/api"
)

// RevokeCertificate makes every node refuse a certificate for good. It returns
// the whole list once every live node enforces it.
func (c *Client) RevokeCertificate(ctx context.Context, certificate *api.RevokedCertificate) (*api.RevokedCertificates, error) {
	return callCluster(ctx, c, c.newAnyNodeRouter(), api.ClusterClient.RevokeCertificate, certificate)
}

// ListRevokedCertificates returns the cluster's revocation list.
func (c *Client) ListRevokedCertificates(ctx context.Context) (*api.RevokedCertificates, error) {
	return callCluster(ctx, c, c.newAnyNodeRouter(), api.ClusterClient.ListRevokedCertificates, &api.ListRevokedCertificatesRequest{})
}
