package security_test

import (
	"crypto/tls"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/security"
)

func createCertificates(t *testing.T) security.IssueOptions {
	directory := t.TempDir()
	options := security.IssueOptions{AuthorityDirectory: directory, OutputDirectory: directory, Lifetime: time.Hour}
	_, err := security.CreateAuthority(directory, 24*time.Hour)
	require.NoError(t, err)
	_, err = security.IssueNode(options, []string{"localhost", "127.0.0.1"})
	require.NoError(t, err)
	_, err = security.IssueClient(options, "importer", []security.Grant{{Role: security.RoleWrite, Prefix: "ts:a."}, {Role: security.RoleRead}})
	require.NoError(t, err)
	return options
}

// runHandshake returns the client's identity as the server sees it.
func runHandshake(t *testing.T, serverConfig, clientConfig *tls.Config) (*security.Identity, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	clientDone := make(chan struct{})
	go func() {
		defer close(clientDone)
		if conn, err := tls.Dial("tcp", listener.Addr().String(), clientConfig); err == nil {
			conn.Close()
		}
	}()
	conn, err := listener.Accept()
	require.NoError(t, err)
	defer func() { conn.Close(); <-clientDone }()
	secured := tls.Server(conn, serverConfig)
	err = secured.Handshake()
	return security.GetIdentity(secured.ConnectionState()), err
}

func TestRolesAreScopedByPrefix(t *testing.T) {
	directory := createCertificates(t).OutputDirectory
	node, err := security.LoadNodeCredentials(directory, slog.Default())
	require.NoError(t, err)
	clientConfig, err := security.LoadClientTLS(directory, "importer")
	require.NoError(t, err)
	identity, err := runHandshake(t, node.NewAcceptConfig(), clientConfig)
	require.NoError(t, err)

	require.NoError(t, identity.Authorize(security.RoleWrite, "ts:a.cpu"))
	require.NoError(t, identity.Authorize(security.RoleRead, ""))
	require.NoError(t, identity.AuthorizeAny(security.RoleWrite))
	require.False(t, identity.IsNode())
	for _, err := range []error{
		identity.Authorize(security.RoleWrite, "ts:a"),
		identity.Authorize(security.RoleWrite, ""),
		identity.Authorize(security.RoleAdmin, "ts:a.cpu"),
		identity.AuthorizeAny(security.RoleAdmin),
	} {
		require.Equal(t, api.Code_CODE_PERMISSION_DENIED, api.GetCode(err))
	}

	identity.NotAfter = time.Now().Add(-time.Second)
	require.ErrorContains(t, identity.Authorize(security.RoleRead, "x"), "expired")

	identity, err = runHandshake(t, node.NewAcceptConfig(), node.NewDialConfig())
	require.NoError(t, err)
	require.True(t, identity.IsNode())
}

func TestForeignAndClientCertificatesAreNotNodes(t *testing.T) {
	directory := createCertificates(t).OutputDirectory
	node, err := security.LoadNodeCredentials(directory, slog.Default())
	require.NoError(t, err)
	foreign, err := security.LoadNodeCredentials(createCertificates(t).OutputDirectory, slog.Default())
	require.NoError(t, err)
	foreignConfig := foreign.NewDialConfig()
	foreignConfig.RootCAs = node.NewDialConfig().RootCAs
	_, err = runHandshake(t, node.NewAcceptConfig(), foreignConfig)
	require.ErrorContains(t, err, "unknown authority")

	for _, extension := range []string{".crt", ".key"} {
		require.NoError(t, os.Rename(filepath.Join(directory, "client.importer"+extension), filepath.Join(directory, "node"+extension)))
	}
	_, err = security.LoadNodeCredentials(directory, slog.Default())
	require.ErrorContains(t, err, "key usage")
}

func TestCredentialsReloadAndKeepTheLastValidVersion(t *testing.T) {
	options := createCertificates(t)
	node, err := security.LoadNodeCredentials(options.OutputDirectory, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	require.Error(t, node.VerifyHost("renewed.test"))

	options.Overwrite = true
	_, err = security.IssueNode(options, []string{"renewed.test"})
	require.NoError(t, err)
	require.NoError(t, node.VerifyHost("renewed.test"))

	require.NoError(t, os.WriteFile(filepath.Join(options.OutputDirectory, "node.key"), []byte("partial"), 0o600))
	require.NoError(t, node.VerifyHost("renewed.test"))
}

func TestIssuingRejectsBadInputAndKeepsExistingFiles(t *testing.T) {
	options := createCertificates(t)
	keyPath := filepath.Join(options.OutputDirectory, "ca.key")
	info, err := os.Stat(keyPath)
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), info.Mode().Perm())

	_, err = security.CreateAuthority(options.OutputDirectory, time.Hour)
	require.ErrorContains(t, err, "already exists")
	_, err = security.IssueNode(options, []string{"localhost"})
	require.ErrorContains(t, err, "--overwrite")
	_, err = security.IssueNode(options, []string{"localhost:7400"})
	require.ErrorContains(t, err, "without a port")
	_, err = security.IssueClient(options, "../escape", []security.Grant{{Role: security.RoleRead}})
	require.ErrorContains(t, err, "invalid client name")
	_, err = security.IssueClient(options, "peer", []security.Grant{{Role: security.RoleNode}})
	require.ErrorContains(t, err, "node role")
	for _, text := range []string{"", "root", "read:", "read:_meta", ":prefix"} {
		_, err = security.ParseGrant(text)
		require.Error(t, err, text)
	}
}

func TestSeparateOutputDirectoryGetsNoAuthorityKey(t *testing.T) {
	options := createCertificates(t)
	options.OutputDirectory = filepath.Join(t.TempDir(), "node1")
	_, err := security.IssueNode(options, []string{"node1"})
	require.NoError(t, err)
	_, err = security.LoadNodeCredentials(options.OutputDirectory, slog.Default())
	require.NoError(t, err)
	require.NoFileExists(t, filepath.Join(options.OutputDirectory, "ca.key"))
}
