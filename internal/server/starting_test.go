package server

import (
	"net/http"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// The revocations are in the store, so until it is open no certificate is known to be valid.
func TestNodeWithoutAnOpenStoreServesNoCertificate(t *testing.T) {
	t.Parallel()
	config := Config{Directory: t.TempDir(), Listen: reserveAddress(t), CertDirectory: createCertificates(t).OutputDirectory}
	config.applyDefaults()
	listener, err := config.bindListener()
	require.NoError(t, err)
	s, err := newServer(config)
	require.NoError(t, err)
	var tasks sync.WaitGroup
	tasks.Go(func() { s.acceptConnections(t.Context(), listener) })
	tasks.Go(func() { _ = s.httpServer.Serve(s.httpListener) })
	defer tasks.Wait()
	defer s.stopHTTP()
	defer listener.Close()

	admin := newTLSCaller(t, config.CertDirectory, "admin")
	admin.send("GET", config.Listen, "/healthz", nil).requireStatus(http.StatusOK)
	for _, path := range []string{"/metrics", "/debug/pprof/goroutine", "/"} {
		admin.send("GET", config.Listen, path, nil).requireStatus(http.StatusServiceUnavailable)
	}
}
