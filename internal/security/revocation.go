package security

import (
	"cmp"
	"crypto/sha256"
	"crypto/x509"
	"encoding/hex"
	"encoding/pem"
	"fmt"
	"math/big"
	"os"
	"slices"
	"strings"

	"github.com/milvale/sidelog/api"
)

// A certificate is revoked by its issuer and serial number. A fingerprint would not
// do, because anybody can derive a second valid ECDSA signature from the first.

const (
	// maxSerialDigits allows the 20 bytes of RFC 5280.
	maxSerialDigits = 40
	issuerBytes     = 8
)

// RevocationList is ordered by serial and issuer, and immutable. It only ever grows, so
// copies merge in any order, and equal length means equal content if one includes the other.
// An entry without an issuer revokes its serial for every CA.
type RevocationList []*api.RevokedCertificate

func compareRevocations(a, b *api.RevokedCertificate) int {
	return cmp.Or(strings.Compare(a.Serial, b.Serial), strings.Compare(a.Issuer, b.Issuer))
}

// Merge returns the union of l and added.
func (l RevocationList) Merge(added []*api.RevokedCertificate) RevocationList {
	if len(added) == 0 {
		return l
	}
	merged := slices.Concat(l, added)
	slices.SortStableFunc(merged, compareRevocations)
	return slices.CompactFunc(merged, func(a, b *api.RevokedCertificate) bool { return compareRevocations(a, b) == 0 })
}

// Contains reports whether an entry has exactly this serial and issuer, both in canonical form.
func (l RevocationList) Contains(serial, issuer string) bool {
	_, found := slices.BinarySearchFunc(l, &api.RevokedCertificate{Serial: serial, Issuer: issuer}, compareRevocations)
	return found
}

// Covers reports whether the certificate with this serial and issuer is revoked.
func (l RevocationList) Covers(serial, issuer string) bool {
	return l.Contains(serial, "") || l.Contains(serial, issuer)
}

func formatSerial(certificate *x509.Certificate) string { return certificate.SerialNumber.Text(16) }

// formatIssuer hashes the issuer's name and its key identifier, because two CAs can have one name. Both are signed.
func formatIssuer(certificate *x509.Certificate) string {
	digest := sha256.Sum256(slices.Concat(certificate.RawIssuer, certificate.AuthorityKeyId))
	return hex.EncodeToString(digest[:issuerBytes])
}

// ParseIssuer returns the canonical form of an issuer from the audit log. The empty text stands for every CA.
func ParseIssuer(text string) (string, error) {
	digest, err := hex.DecodeString(text)
	if err != nil || (text != "" && len(digest) != issuerBytes) {
		return "", api.Refusedf(api.Code_CODE_INVALID_ARGUMENT, "invalid issuer %.100q: expected the %d hexadecimal digits of the audit log", text, 2*issuerBytes)
	}
	return hex.EncodeToString(digest), nil
}

// ParseSerial accepts hexadecimal digits in either case, with or without colons, and returns the canonical form.
func ParseSerial(text string) (string, error) {
	digits := strings.ReplaceAll(text, ":", "")
	if len(digits) <= maxSerialDigits && !strings.ContainsAny(digits, "+-") {
		if serial, ok := new(big.Int).SetString(digits, 16); ok {
			return serial.Text(16), nil
		}
	}
	return "", api.Refusedf(api.Code_CODE_INVALID_ARGUMENT, "invalid serial %.100q: expected up to %d hexadecimal digits", text, maxSerialDigits)
}

// DescribeCertificate returns the serial, issuer and name of the node or client certificate in a PEM file.
func DescribeCertificate(path string) (*api.RevokedCertificate, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	block, _ := pem.Decode(content)
	if block == nil || block.Type != "CERTIFICATE" {
		return nil, fmt.Errorf("%s does not start with a PEM certificate", path)
	}
	certificate, err := x509.ParseCertificate(block.Bytes)
	if err != nil {
		return nil, fmt.Errorf("parse %s: %w", path, err)
	}
	if certificate.IsCA {
		return nil, fmt.Errorf("%s is a certificate authority, expected a node or client certificate", path)
	}
	return &api.RevokedCertificate{Serial: formatSerial(certificate), Issuer: formatIssuer(certificate), Name: certificate.Subject.CommonName}, nil
}
