package control

import "github.com/milvale/sidelog/api"

// RevokeCertificate adds a certificate to the catalog's revocation list.
func (c *Controller) RevokeCertificate(certificate *api.RevokedCertificate) {
	c.mutation.RevokedCertificates = append(c.mutation.RevokedCertificates, certificate)
}
