package security

import (
	"crypto/x509"
	"encoding/pem"
	"slices"
	"time"
)

// parseCertificates skips the blocks that are not certificates, like x509.CertPool.AppendCertsFromPEM.
func parseCertificates(content []byte) (certificates []*x509.Certificate) {
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		if certificate, err := x509.ParseCertificate(block.Bytes); err == nil {
			certificates = append(certificates, certificate)
		}
	}
	return certificates
}

// getChainExpiry returns the time after which each of chains has an expired certificate.
func getChainExpiry(chains [][]*x509.Certificate) (expiry time.Time) {
	for _, chain := range chains {
		first := slices.MinFunc(chain, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) })
		if first.NotAfter.After(expiry) {
			expiry = first.NotAfter
		}
	}
	return expiry
}

// trustsAnyChain reports whether one of the verified chains ends in a certificate of ca.crt.
func (m *keyMaterial) trustsAnyChain(chains [][]*x509.Certificate) bool {
	return slices.ContainsFunc(chains, func(chain []*x509.Certificate) bool {
		return slices.ContainsFunc(m.authorityList, chain[len(chain)-1].Equal)
	})
}
