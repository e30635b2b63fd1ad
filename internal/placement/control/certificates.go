package control

import "github.com/milvale/sidelog/api"

// RevokeCertificate adds a certificate to the catalog's revocation list. It copies the known fields only (I14).
func (c *Controller) RevokeCertificate(certificate *api.RevokedCertificate) {
	entry := &api.RevokedCertificate{Serial: certificate.Serial, Issuer: certificate.Issuer, Name: certificate.Name}
	c.mutation.RevokedCertificates = append(c.mutation.RevokedCertificates, entry)
}
