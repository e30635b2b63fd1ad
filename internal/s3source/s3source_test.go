package s3source

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/client"
)

func startStore(t *testing.T, handler http.HandlerFunc) *Store {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	for name, value := range map[string]string{
		"AWS_ENDPOINT_URL_S3": server.URL, "AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test", "AWS_EC2_METADATA_DISABLED": "true",
		"AWS_CONFIG_FILE": os.DevNull, "AWS_SHARED_CREDENTIALS_FILE": os.DevNull, "AWS_PROFILE": "", "AWS_IGNORE_CONFIGURED_ENDPOINT_URLS": "false",
	} {
		t.Setenv(name, value)
	}
	store, err := New(t.Context())
	require.NoError(t, err)
	return store
}

func TestOnlyErrorsThatMayPassAreUnavailable(t *testing.T) {
	store := startStore(t, func(writer http.ResponseWriter, request *http.Request) {
		key := path.Base(request.URL.Path)
		if statusCode, err := strconv.Atoi(key); err == nil {
			writer.WriteHeader(statusCode)
			return
		}
		if key != "silent" {
			writer.Header().Set("Content-Length", "2")
			_, _ = io.WriteString(writer, "A")
			writer.(http.Flusher).Flush()
		}
		if key != "cut" {
			<-request.Context().Done()
		}
	})
	readObject := func(key string) error {
		reader, _, err := store.Open(t.Context(), "s3://bucket/"+key)
		if err == nil {
			defer reader.Close()
			_, err = io.ReadAll(reader)
		}
		require.ErrorContains(t, err, "s3://bucket/"+key)
		return err
	}
	for key, isUnavailable := range map[string]bool{"503": true, "500": true, "507": true, "520": true, "501": false, "429": true, "cut": true, "403": false, "404": false} {
		require.Equal(t, isUnavailable, errors.Is(readObject(key), client.ErrStoreUnavailable), key)
	}
	require.ErrorIs(t, readObject("404"), fs.ErrNotExist)
	require.ErrorIs(t, readObject("403"), fs.ErrPermission)
	require.NotErrorIs(t, readObject("503"), fs.ErrPermission)
	store.idleTimeout = 100 * time.Millisecond
	for _, key := range []string{"silent", "stalled"} {
		require.ErrorIs(t, readObject(key), client.ErrStoreUnavailable)
	}
}

func TestUnresponsiveStoreBlocksOnlyOneRequest(t *testing.T) {
	probeArrived, resumed := make(chan struct{}), make(chan struct{})
	store := startStore(t, func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Length", "0")
		if path.Base(request.URL.Path) == "probe" {
			close(probeArrived)
		}
		select {
		case <-resumed:
		case <-request.Context().Done():
		}
	})
	statObject := func(key string, timeout time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		_, err := store.Stat(ctx, "s3://bucket/"+key)
		return err
	}
	store.idleTimeout = 50 * time.Millisecond
	require.ErrorIs(t, statObject("first", time.Minute), client.ErrStoreUnavailable)
	store.idleTimeout = time.Hour
	probeResult := make(chan error, 1)
	go func() { probeResult <- statObject("probe", time.Minute) }()
	<-probeArrived
	require.ErrorIs(t, statObject("second", 5*time.Second), client.ErrStoreUnavailable)
	close(resumed)
	require.NoError(t, <-probeResult)
	require.NoError(t, statObject("second", time.Minute))
}

func TestListingAcceptsOnlyEmptyDirectoryMarkers(t *testing.T) {
	store := startStore(t, func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.WriteString(writer, "<ListBucketResult><IsTruncated>false</IsTruncated><Contents><Key>a/</Key><Size>"+
			path.Base(request.URL.Query().Get("prefix"))+"</Size></Contents></ListBucketResult>")
	})
	objects, _, err := store.ListPage(t.Context(), "s3://bucket/0/", "")
	require.NoError(t, err)
	require.Equal(t, []Object{{URL: "s3://bucket/a/"}}, objects)
	_, _, err = store.ListPage(t.Context(), "s3://bucket/5/", "")
	require.ErrorContains(t, err, `the key "a/"`)
}
