package server

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"io"
	"math/big"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/security"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/testing/slow"
)

// signCertificate writes NAME.crt and NAME.key to directory, as an external CA would. Without an authorityDirectory it is self-signed.
func signCertificate(t *testing.T, authorityDirectory, directory, name string, template *x509.Certificate) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	authority := tls.Certificate{Leaf: template, PrivateKey: key}
	if authorityDirectory != "" {
		authority, err = tls.LoadX509KeyPair(filepath.Join(authorityDirectory, "ca.crt"), filepath.Join(authorityDirectory, "ca.key"))
		require.NoError(t, err)
	}
	certificateDER, err := x509.CreateCertificate(rand.Reader, template, authority.Leaf, key.Public(), authority.PrivateKey)
	require.NoError(t, err)
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	require.NoError(t, err)
	for extension, block := range map[string]*pem.Block{".crt": {Type: "CERTIFICATE", Bytes: certificateDER}, ".key": {Type: "PRIVATE KEY", Bytes: keyDER}} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name+extension), pem.EncodeToMemory(block), 0o600))
	}
}

// appendAuthority appends the ca.crt of authorityDirectory to the file at path, and returns the file's former content.
func appendAuthority(t *testing.T, path, authorityDirectory string) []byte {
	former, err := os.ReadFile(path)
	require.NoError(t, err)
	authority, err := os.ReadFile(filepath.Join(authorityDirectory, "ca.crt"))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, append(former, authority...), 0o600))
	return former
}

// createIntermediate replaces the root CA by one that allows an intermediate, and returns options that issue from that.
func createIntermediate(t *testing.T, options security.IssueOptions, expiry time.Time) security.IssueOptions {
	directory := t.TempDir()
	signCertificate(t, "", options.AuthorityDirectory, "ca", &x509.Certificate{
		Subject: pkix.Name{CommonName: "root"}, NotAfter: expiry.Add(time.Hour), KeyUsage: x509.KeyUsageCertSign, IsCA: true, BasicConstraintsValid: true,
	})
	signCertificate(t, options.AuthorityDirectory, directory, "ca", &x509.Certificate{
		Subject: pkix.Name{CommonName: "intermediate"}, NotAfter: expiry, KeyUsage: x509.KeyUsageCertSign, IsCA: true, BasicConstraintsValid: true,
	})
	options.AuthorityDirectory = directory
	return options
}

// issueChains replaces the node's and the admin's certificate by files that hold a leaf and its intermediate CA.
func issueChains(t *testing.T, options security.IssueOptions) {
	path, err := security.IssueNode(options, []string{"127.0.0.1"})
	require.NoError(t, err)
	appendAuthority(t, path, options.AuthorityDirectory)
	path, err = security.IssueClient(options, "admin", []security.Grant{{Role: security.RoleAdmin}})
	require.NoError(t, err)
	appendAuthority(t, path, options.AuthorityDirectory)
}

// newGoClient also returns a context for its calls.
func newGoClient(t *testing.T, config client.Config) (context.Context, *client.Client) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*waitTimeout)
	t.Cleanup(cancel)
	goClient := devtest.NewClient(t, config)
	return ctx, goClient
}

func waitUntilSafeToStop(ctx context.Context, t *testing.T, admin *client.Client, addresses []string) {
	t.Helper()
	waitUntil(t, func(check *assert.CollectT) {
		for _, address := range addresses {
			verdict, err := admin.CheckSafeToStop(ctx, address)
			require.NoError(check, err)
			require.True(check, verdict.Safe, verdict.Reason)
		}
		status, err := admin.GetClusterStatus(ctx)
		require.NoError(check, err)
		for _, node := range status.Nodes {
			require.True(check, node.Live, node.NotLiveReason)
		}
	})
}

func TestClusterAndClientOutliveTheirFormerCertificates(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	// The cluster's start, which may take waitTimeout, needs valid certificates.
	options, expiry := createCertificates(t), time.Now().Add(waitTimeout)
	issueChains(t, createIntermediate(t, options, expiry))
	c := startCluster(t, Config{CertDirectory: options.OutputDirectory})
	require.Contains(t, string(c.send("GET", c.addresses[0], "/metrics", nil).body),
		fmt.Sprintf("sidelog_certificate_expiry_timestamp_seconds %g\n", float64(expiry.Unix())))

	credentials, err := security.LoadClientCredentials(options.OutputDirectory, "admin")
	require.NoError(t, err)
	ctx, renewed := newGoClient(t, client.Config{Addresses: c.addresses, TLS: credentials.NewDialConfig()})
	fixedConfig := credentials.NewDialConfig()
	certificate, err := fixedConfig.GetClientCertificate(nil)
	require.NoError(t, err)
	fixedConfig.GetClientCertificate, fixedConfig.Certificates = nil, []tls.Certificate{*certificate}
	_, expired := newGoClient(t, client.Config{Addresses: c.addresses, TLS: fixedConfig})
	_, err = expired.GetClusterStatus(ctx)
	require.NoError(t, err)
	group, err := renewed.CreateGroup(ctx, "before", 3)
	require.NoError(t, err)
	subscription := renewed.Subscribe()
	defer subscription.Close()
	subscription.Add(group, 0)

	for offset := uint64(0); time.Since(expiry) < 2*time.Second; offset++ {
		_, err := group.Append(ctx, []byte("record"))
		require.NoError(t, err)
		event, err := subscription.Receive(ctx)
		require.NoError(t, err)
		require.NoError(t, event.Err)
		require.Equal(t, offset, event.Page.Records[0].Offset)
		if offset == 0 {
			issueChains(t, options)
		}
		time.Sleep(pollInterval)
	}
	waitUntilSafeToStop(ctx, t, renewed, c.addresses)
	_, err = renewed.CreateGroup(ctx, "after", 3)
	require.NoError(t, err)
	_, err = expired.GetClusterStatus(ctx)
	requireCode(t, api.Code_CODE_PERMISSION_DENIED, err)
	require.ErrorContains(t, err, "expired")
}

func TestTwoAuthoritiesIssueOneSerial(t *testing.T) {
	t.Parallel()
	directory, otherDirectory := createCertificates(t).OutputDirectory, createCertificates(t).OutputDirectory
	for name, authorityDirectory := range map[string]string{"first": directory, "second": otherDirectory} {
		for _, serial := range []int64{1, 2} {
			signCertificate(t, authorityDirectory, directory, fmt.Sprintf("client.%s%d", name, serial), &x509.Certificate{
				SerialNumber: big.NewInt(serial), NotAfter: time.Now().Add(time.Hour), URIs: []*url.URL{{Scheme: "sidelog", Opaque: "read"}},
			})
		}
	}
	firstAuthority := appendAuthority(t, filepath.Join(directory, "ca.crt"), otherDirectory)
	c := startCluster(t, Config{CertDirectory: directory})
	ctx, admin := newGoClient(t, client.Config{Addresses: c.addresses, TLS: c.tls})
	described, err := security.DescribeCertificate(filepath.Join(directory, "client.first1.crt"))
	require.NoError(t, err)
	for _, certificate := range []*api.RevokedCertificate{described, {Serial: "2"}} {
		_, err = admin.RevokeCertificate(ctx, certificate)
		require.NoError(t, err)
	}
	_, err = admin.RevokeCertificate(ctx, &api.RevokedCertificate{Serial: "3", Issuer: "CN=ca"})
	requireCode(t, api.Code_CODE_INVALID_ARGUMENT, err)
	for _, address := range c.addresses {
		for name, status := range map[string]int{"first1": http.StatusForbidden, "second1": http.StatusOK, "first2": http.StatusForbidden, "second2": http.StatusForbidden} {
			newTLSCaller(t, directory, name).send("GET", address, "/v1/groups", nil).requireStatus(status)
		}
	}

	conn, err := tls.Dial("tcp", c.addresses[0], newTLSCaller(t, directory, "second1").tls)
	require.NoError(t, err)
	defer conn.Close()
	_, err = io.WriteString(conn, "GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n")
	require.NoError(t, err)
	require.NoError(t, conn.SetDeadline(time.Now().Add(waitTimeout)))
	_, err = conn.Read(make([]byte, 1))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "ca.crt"), firstAuthority, 0o600))
	_, err = io.Copy(io.Discard, conn)
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded, "a connection outlived the removal of its CA")
}
