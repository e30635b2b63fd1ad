package security

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/milvale/sidelog/api"
)

// A certificate directory holds NAME.crt and NAME.key for these names.
const (
	authorityName    = "ca"
	nodeName         = "node"
	clientNamePrefix = "client."
)

// DefaultClientName is the client whose certificate is used when none is named.
const DefaultClientName = "admin"

func getCertificatePath(directory, name string) string { return filepath.Join(directory, name+".crt") }
func getKeyPath(directory, name string) string         { return filepath.Join(directory, name+".key") }

// keyMaterial is one consistent version of the files in a certificate directory.
type keyMaterial struct {
	fileContents [][]byte
	authorities  *x509.CertPool
	// authorityList holds the certificates of authorities.
	authorityList []*x509.Certificate
	certificate   tls.Certificate
	// expiry is that of certificate's whole chain.
	expiry time.Time
}

// Credentials serves the current contents of a certificate directory. Every
// handshake rereads the files, so replacing them needs no restart or signal.
// While they are unreadable or inconsistent, the last valid version stays in use.
type Credentials struct {
	directory, name string
	usage           x509.ExtKeyUsage
	logger          *slog.Logger

	mutex       sync.Mutex
	current     *keyMaterial
	lastFailure string
}

// LoadNodeCredentials loads ca.crt, node.crt and node.key from directory.
func LoadNodeCredentials(directory string, logger *slog.Logger) (*Credentials, error) {
	credentials := &Credentials{directory: directory, name: nodeName, usage: x509.ExtKeyUsageServerAuth, logger: logger}
	return credentials, credentials.reloadFiles()
}

// LoadClientTLS returns the configuration of LoadClientCredentials with the authorities that are trusted now.
func LoadClientTLS(certDirectory, name string) (*tls.Config, error) {
	credentials, err := LoadClientCredentials(certDirectory, name)
	if err != nil {
		return nil, err
	}
	return credentials.NewDialConfig(), nil
}

// LoadClientCredentials loads ca.crt, client.NAME.crt and client.NAME.key from
// certDirectory. An empty name means DefaultClientName.
func LoadClientCredentials(certDirectory, name string) (*Credentials, error) {
	if name == "" {
		name = DefaultClientName
	}
	if err := api.ValidateName("client", name); err != nil {
		return nil, err
	}
	credentials := &Credentials{directory: certDirectory, name: clientNamePrefix + name, usage: x509.ExtKeyUsageClientAuth, logger: slog.Default()}
	return credentials, credentials.reloadFiles()
}

func (c *Credentials) reloadFiles() error {
	paths := []string{getCertificatePath(c.directory, authorityName), getCertificatePath(c.directory, c.name), getKeyPath(c.directory, c.name)}
	material := &keyMaterial{authorities: x509.NewCertPool()}
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if err != nil {
			return fmt.Errorf("load certificates: %w", err)
		}
		material.fileContents = append(material.fileContents, content)
	}
	if c.current != nil && slices.EqualFunc(c.current.fileContents, material.fileContents, bytes.Equal) {
		return nil
	}
	if !material.authorities.AppendCertsFromPEM(material.fileContents[0]) {
		return fmt.Errorf("load %s: no PEM certificate in the file", paths[0])
	}
	var err error
	if material.certificate, err = tls.X509KeyPair(material.fileContents[1], material.fileContents[2]); err != nil {
		return fmt.Errorf("load %s and %s: %w", paths[1], paths[2], err)
	}
	options := x509.VerifyOptions{Roots: material.authorities, Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{c.usage}}
	options.Intermediates.AppendCertsFromPEM(material.fileContents[1])
	chains, err := material.certificate.Leaf.Verify(options)
	if err != nil {
		return fmt.Errorf("verify %s against %s: %w", paths[1], paths[0], err)
	}
	material.authorityList, material.expiry = parseCertificates(material.fileContents[0]), getChainExpiry(chains)
	c.current = material
	return nil
}

func (c *Credentials) getMaterial() *keyMaterial {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err := c.reloadFiles(); err == nil {
		c.lastFailure = ""
	} else if err.Error() != c.lastFailure {
		c.lastFailure = err.Error()
		c.logger.Warn("certificate reload failed; the previous certificates stay in use", "error", err)
	}
	return c.current
}

// GetExpiry returns the time at which the current certificate or a CA of its chain expires.
func (c *Credentials) GetExpiry() time.Time { return c.getMaterial().expiry }

// VerifyHost checks that the current certificate is valid for a host name or IP address.
func (c *Credentials) VerifyHost(host string) error {
	return c.getMaterial().certificate.Leaf.VerifyHostname(host)
}

// NewAcceptConfig returns the configuration for one incoming connection.
// protocols are the ALPN identifiers in order of preference. A caller without a
// certificate completes the handshake and is anonymous.
func (c *Credentials) NewAcceptConfig(protocols ...string) *tls.Config {
	material := c.getMaterial()
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{material.certificate},
		ClientCAs:    material.authorities,
		ClientAuth:   tls.VerifyClientCertIfGiven,
		NextProtos:   protocols,
		// A resumed session would skip verification against the current authorities.
		SessionTicketsDisabled: true,
	}
}

// NewDialConfig returns a configuration for outgoing connections that trusts
// the current authorities. Client certificates lack the server-authentication
// key usage, so only a node passes its verification.
func (c *Credentials) NewDialConfig(protocols ...string) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		RootCAs:    c.getMaterial().authorities,
		NextProtos: protocols,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return &c.getMaterial().certificate, nil
		},
	}
}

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
