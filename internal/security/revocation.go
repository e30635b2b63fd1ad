package security

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"math/big"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"weak"

	"github.com/milvale/sidelog/api"
)

// A certificate is revoked by its serial number. A fingerprint would not do,
// because anybody can derive a second valid ECDSA signature from the first.

// maxSerialDigits allows the 20 bytes of RFC 5280.
const maxSerialDigits = 40

// RevocationList is ordered by serial, and immutable. It only ever grows, so
// copies merge in any order, and equal length means equal content if one includes the other.
type RevocationList []*api.RevokedCertificate

func compareSerials(a, b *api.RevokedCertificate) int { return strings.Compare(a.Serial, b.Serial) }

// Merge returns the union of l and added.
func (l RevocationList) Merge(added []*api.RevokedCertificate) RevocationList {
	if len(added) == 0 {
		return l
	}
	merged := slices.Concat(l, added)
	slices.SortStableFunc(merged, compareSerials)
	return slices.CompactFunc(merged, func(a, b *api.RevokedCertificate) bool { return a.Serial == b.Serial })
}

// Contains reports whether the list has serial, which is in the form of ParseSerial.
func (l RevocationList) Contains(serial string) bool {
	_, found := slices.BinarySearchFunc(l, &api.RevokedCertificate{Serial: serial}, compareSerials)
	return found
}

func formatSerial(certificate *x509.Certificate) string { return certificate.SerialNumber.Text(16) }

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

// DescribeCertificate returns the serial and name of the node or client certificate in a PEM file.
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
	return &api.RevokedCertificate{Serial: formatSerial(certificate), Name: certificate.Subject.CommonName}, nil
}

// RevocationGuard refuses revoked certificates, and closes the connections that
// were authenticated with one before its revocation. The zero value is ready.
type RevocationGuard struct {
	mutex   sync.Mutex
	revoked RevocationList
	// serials holds the open connections. Weak pointers spare each protocol a wrapper with a Close hook.
	serials map[weak.Pointer[tls.Conn]]string
}

// AdmitConnection fails if the certificate of conn's remote end is revoked.
func (g *RevocationGuard) AdmitConnection(conn *tls.Conn) error {
	identity := GetIdentity(conn.ConnectionState())
	if identity.Serial == "" {
		return nil
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.revoked.Contains(identity.Serial) {
		code := api.Code_CODE_PERMISSION_DENIED
		if identity.IsNode() {
			code = api.Code_CODE_UNAVAILABLE // A client whose request was being forwarded can try another node.
		}
		return api.Refusedf(code, "certificate %q with serial %s is revoked", identity.Name, identity.Serial)
	}
	if g.serials == nil {
		g.serials = map[weak.Pointer[tls.Conn]]string{}
	}
	g.serials[weak.Make(conn)] = identity.Serial
	runtime.AddCleanup(conn, g.forgetConnection, weak.Make(conn))
	return nil
}

func (g *RevocationGuard) forgetConnection(pointer weak.Pointer[tls.Conn]) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	delete(g.serials, pointer)
}

// Revoke adds certificates, and closes their connections.
func (g *RevocationGuard) Revoke(certificates []*api.RevokedCertificate) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.revoked = g.revoked.Merge(certificates)
	for pointer, serial := range g.serials {
		if conn := pointer.Value(); conn != nil && g.revoked.Contains(serial) {
			_ = conn.NetConn().Close() // Closing conn itself could wait for the remote end.
		}
	}
}
