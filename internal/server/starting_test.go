package server

import (
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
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

func TestResponseNamesTheClusterThatTheNodeJoinedDuringTheRequest(t *testing.T) {
	t.Parallel()
	c := startCluster(t, Config{})
	config := Config{Directory: t.TempDir(), Listen: reserveAddress(t), Join: c.addresses, Logger: c.nodes[0].config.Logger, sharesProcess: true}
	config.applyDefaults()
	listener, err := config.bindListener()
	require.NoError(t, err)
	require.NoError(t, listener.Close())
	waitUntilListenerCloses(t, config.Listen)
	joiner := startNode(t, config)
	c.waitUntilReady(config.Listen)
	getClusterID := func() string { return c.send("GET", config.Listen, "/healthz", nil).Header.Get(api.ClusterIDKey) }
	require.Eventually(t, func() bool { return getClusterID() != "" }, waitTimeout, pollInterval)
	expectedID := getClusterID()
	require.NoError(t, joiner.stop())

	s, err := newServer(config)
	require.NoError(t, err)
	joined, err := s.openInstance(t.Context())
	require.NoError(t, err)
	defer func() { require.NoError(t, joined.close()) }()
	for name, respond := range map[string]func(http.ResponseWriter){
		"WriteHeader": func(w http.ResponseWriter) { w.WriteHeader(http.StatusTemporaryRedirect) },
		"Write":       func(w http.ResponseWriter) { _, _ = w.Write([]byte("record")) },
		"Flush":       func(w http.ResponseWriter) { _ = http.NewResponseController(w).Flush() },
	} {
		s.instance.Store(nil)
		recorder := httptest.NewRecorder()
		s.guardHTTPCluster(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			s.instance.Store(joined)
			respond(w)
		}))(recorder, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil))
		response := recorder.Result()
		require.NoError(t, response.Body.Close())
		require.Equal(t, expectedID, response.Header.Get(api.ClusterIDKey), name)
	}
}
