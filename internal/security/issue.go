package security

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"github.com/milvale/sidelog/api"
)

// clockSkewAllowance backdates certificates for hosts whose clock is behind.
const clockSkewAllowance = time.Hour

var hostNamePattern = regexp.MustCompile(`^(\*\.)?[A-Za-z0-9_-]+(\.[A-Za-z0-9_-]+)*$`)

// IssueOptions are the settings that node and client certificates share.
type IssueOptions struct {
	// AuthorityDirectory holds ca.crt and ca.key.
	AuthorityDirectory string
	// OutputDirectory receives the certificate, its key and, if absent, a copy of ca.crt.
	OutputDirectory string
	Lifetime        time.Duration
	// Overwrite allows replacing an existing certificate and key.
	Overwrite bool
}

// CreateAuthority writes ca.crt and ca.key to directory and returns the
// certificate's path. It never replaces an existing authority.
func CreateAuthority(directory string, lifetime time.Duration) (string, error) {
	if err := checkAbsent(directory, authorityName); err != nil {
		return "", err
	}
	return writeKeyPair(directory, authorityName, lifetime, nil, &x509.Certificate{
		// The random suffix keeps two authorities apart while both are trusted.
		Subject:               pkix.Name{CommonName: "sidelog CA " + rand.Text()[:8]},
		KeyUsage:              x509.KeyUsageCertSign,
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
	})
}

// IssueNode writes node.crt and node.key, valid for the given host names and
// IP addresses, and returns the certificate's path.
func IssueNode(options IssueOptions, hosts []string) (string, error) {
	if len(hosts) == 0 {
		return "", errors.New("a node certificate needs at least one host name or IP address")
	}
	template := newLeafTemplate(nodeName, []Grant{{Role: RoleNode}})
	template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	for _, host := range hosts {
		switch ip := net.ParseIP(host); {
		case ip != nil:
			template.IPAddresses = append(template.IPAddresses, ip)
		case hostNamePattern.MatchString(host):
			template.DNSNames = append(template.DNSNames, host)
		default:
			return "", fmt.Errorf("invalid host %q: expected a host name or IP address without a port", host)
		}
	}
	return issueLeaf(options, nodeName, template)
}

// IssueClient writes client.NAME.crt and client.NAME.key, and returns the certificate's path.
func IssueClient(options IssueOptions, name string, grants []Grant) (string, error) {
	if err := api.ValidateName("client", name); err != nil {
		return "", err
	}
	if len(grants) == 0 {
		return "", errors.New("a client certificate needs at least one role")
	}
	for _, grant := range grants {
		if grant.Role == RoleNode {
			return "", errors.New("a client certificate cannot have the node role: expected read, consume, write or admin")
		}
		if grant.Role == RoleConsume && strings.Contains(name, cursorOwnerSeparator) {
			return "", fmt.Errorf("invalid consumer name %q: it owns the cursors NAME and NAME.SUFFIX, so it cannot contain a dot", name)
		}
	}
	return issueLeaf(options, clientNamePrefix+name, newLeafTemplate(name, grants))
}

func newLeafTemplate(commonName string, grants []Grant) *x509.Certificate {
	template := &x509.Certificate{
		Subject:               pkix.Name{CommonName: commonName},
		KeyUsage:              x509.KeyUsageDigitalSignature,
		ExtKeyUsage:           []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
		BasicConstraintsValid: true,
	}
	for _, grant := range grants {
		template.URIs = append(template.URIs, &url.URL{Scheme: grantScheme, Opaque: grant.String()})
	}
	return template
}

func issueLeaf(options IssueOptions, name string, template *x509.Certificate) (string, error) {
	authorityPath := getCertificatePath(options.AuthorityDirectory, authorityName)
	authority, err := tls.LoadX509KeyPair(authorityPath, getKeyPath(options.AuthorityDirectory, authorityName))
	if err != nil {
		return "", fmt.Errorf("load the certificate authority (`sidelog cert create-ca` creates one): %w", err)
	}
	if !options.Overwrite {
		if err := checkAbsent(options.OutputDirectory, name); err != nil {
			return "", fmt.Errorf("%w; pass --overwrite to renew it", err)
		}
	}
	path, err := writeKeyPair(options.OutputDirectory, name, options.Lifetime, &authority, template)
	if err != nil {
		return "", err
	}
	if checkAbsent(options.OutputDirectory, authorityName) == nil {
		err = writePEM(getCertificatePath(options.OutputDirectory, authorityName), "CERTIFICATE", 0o644, authority.Certificate...)
	}
	return path, err
}

func checkAbsent(directory, name string) error {
	for _, path := range []string{getCertificatePath(directory, name), getKeyPath(directory, name)} {
		if _, err := os.Lstat(path); err == nil {
			return fmt.Errorf("%s already exists", path)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// writeKeyPair signs template with a new key. A nil authority makes it self-signed.
func writeKeyPair(directory, name string, lifetime time.Duration, authority *tls.Certificate, template *x509.Certificate) (string, error) {
	if lifetime <= 0 {
		return "", fmt.Errorf("invalid lifetime %s: expected a positive duration", lifetime)
	}
	// P-256 rather than Ed25519, which browsers do not accept in certificates.
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return "", fmt.Errorf("generate key: %w", err)
	}
	template.NotBefore, template.NotAfter = time.Now().Add(-clockSkewAllowance), time.Now().Add(lifetime)
	parent, signer := template, crypto.PrivateKey(key)
	if authority != nil {
		parent, signer = authority.Leaf, authority.PrivateKey
	}
	certificateDER, err := x509.CreateCertificate(rand.Reader, template, parent, key.Public(), signer)
	if err != nil {
		return "", fmt.Errorf("sign certificate %s: %w", name, err)
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return "", fmt.Errorf("encode key %s: %w", name, err)
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return "", err
	}
	if err := writePEM(getKeyPath(directory, name), "PRIVATE KEY", 0o600, keyDER); err != nil {
		return "", err
	}
	path := getCertificatePath(directory, name)
	return path, writePEM(path, "CERTIFICATE", 0o644, certificateDER)
}

// writePEM replaces path atomically, because a running node may read it at any time.
func writePEM(path, blockType string, mode fs.FileMode, blocks ...[]byte) error {
	file, err := os.CreateTemp(filepath.Dir(path), ".sidelog-cert-*")
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	for _, block := range blocks {
		err = errors.Join(err, pem.Encode(file, &pem.Block{Type: blockType, Bytes: block}))
	}
	if err = errors.Join(err, file.Chmod(mode), file.Sync(), file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", path, errors.Join(err, os.Remove(file.Name())))
	}
	return nil
}
