// Package s3source reads the sources of an import from an S3-compatible object store.
package s3source

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/milvale/sidelog/client"
)

const (
	urlPrefix = "s3://"
	// defaultRegion is the one that S3-compatible stores expect.
	defaultRegion      = "us-east-1"
	defaultIdleTimeout = 20 * time.Second
	// maxIdleConnections exceeds an import's concurrent requests, so that none needs a new connection.
	maxIdleConnections = 512
)

var errIdle = errors.New("no answer within the idle timeout")

// inaccessibleError matches fs.ErrPermission: this machine has no credentials, or the store has answered with a permanent error such as 403.
type inaccessibleError struct{ error }

func (e inaccessibleError) Unwrap() []error { return []error{e.error, fs.ErrPermission} }

// Store implements client.ObjectStore for URLs of the form s3://BUCKET/KEY. KEY is not percent-encoded.
type Store struct {
	client *s3.Client
	// idleTimeout ends a request that has received nothing for this long.
	idleTimeout time.Duration
	// isUnresponsive is set if the latest call ended by idleTimeout. A call then needs probeMutex.
	isUnresponsive atomic.Bool
	probeMutex     sync.Mutex
}

// IsURL reports whether path names an object or a prefix.
func IsURL(path string) bool { return strings.HasPrefix(path, urlPrefix) }

// IsPrefix reports whether url stands for all objects below it: it names a bucket or ends with a slash.
func IsPrefix(url string) bool {
	_, key := splitURL(url)
	return key == "" || strings.HasSuffix(key, "/")
}

func splitURL(url string) (bucket, key string) {
	bucket, key, _ = strings.Cut(strings.TrimPrefix(url, urlPrefix), "/")
	return bucket, key
}

// New takes the endpoint, the region and the credentials from the SDK's usual variables and files.
func New(ctx context.Context) (*Store, error) {
	settings, err := config.LoadDefaultConfig(ctx, config.WithHTTPClient(awshttp.NewBuildableClient().WithTransportOptions(func(transport *http.Transport) {
		transport.MaxIdleConns, transport.MaxIdleConnsPerHost = maxIdleConnections, maxIdleConnections
	})))
	if err == nil {
		_, err = settings.Credentials.Retrieve(ctx)
	}
	if err != nil {
		return nil, inaccessibleError{fmt.Errorf("load the S3 configuration and credentials: %w", err)}
	}
	return &Store{idleTimeout: defaultIdleTimeout, client: s3.NewFromConfig(settings, func(options *s3.Options) {
		options.Region, options.UsePathStyle = cmp.Or(options.Region, defaultRegion), options.BaseEndpoint != nil
		options.DisableLogOutputChecksumValidationSkipped = true
	})}, nil
}

// disableRetries leaves them to the import, which holds no slot meanwhile.
func disableRetries(options *s3.Options) { options.Retryer = aws.NopRetryer{} }

// callStore lets one call at a time wait for an unresponsive store. The others fail
// at once, so that they do not take an import's slots from its local files.
func callStore[Input, Output any](r *request, method func(context.Context, *Input, ...func(*s3.Options)) (*Output, error), input *Input) (*Output, error) {
	if r.isUnresponsive.Load() {
		if !r.probeMutex.TryLock() {
			r.cancel(errIdle)
			return nil, errIdle
		}
		defer r.probeMutex.Unlock()
	}
	output, err := method(r.ctx, input, disableRetries)
	if cause := context.Cause(r.ctx); cause == nil || errors.Is(cause, errIdle) {
		r.isUnresponsive.Store(cause != nil)
	}
	return output, err
}

// Stat implements client.ObjectStore.
func (s *Store) Stat(ctx context.Context, url string) (client.ObjectInfo, error) {
	r := s.startRequest(ctx, url)
	defer r.Close()
	bucket, key := splitURL(url)
	output, err := callStore(r, s.client.HeadObject, &s3.HeadObjectInput{Bucket: &bucket, Key: &key})
	if err != nil {
		return client.ObjectInfo{}, r.convertError(err)
	}
	return describeObject(url, output.ContentLength, output.ETag)
}

func describeObject(url string, contentLength *int64, etag *string) (client.ObjectInfo, error) {
	if contentLength == nil || *contentLength < 0 {
		return client.ObjectInfo{}, fmt.Errorf("%s: the response has no Content-Length, so the size of the object is unknown", url)
	}
	return client.ObjectInfo{SizeBytes: *contentLength, Version: aws.ToString(etag)}, nil
}

// Open implements client.ObjectStore.
func (s *Store) Open(ctx context.Context, url string) (io.ReadCloser, client.ObjectInfo, error) {
	r := s.startRequest(ctx, url)
	bucket, key := splitURL(url)
	output, err := callStore(r, s.client.GetObject, &s3.GetObjectInput{Bucket: &bucket, Key: &key})
	if r.idleTimer.Stop(); err != nil {
		defer r.Close()
		return nil, client.ObjectInfo{}, r.convertError(err)
	}
	r.body = output.Body
	info, err := describeObject(url, output.ContentLength, output.ETag)
	if err != nil {
		return nil, info, errors.Join(err, r.Close())
	}
	return r, info, nil
}

// Object is one element of a listing.
type Object struct {
	URL, ETag string
	// SizeBytes is 0 if the listing has no size.
	SizeBytes int64
}

// ListPage returns one page of the objects below prefixURL, including the empty ones that mark a directory.
// token is empty for the first page, and nextToken after the last.
func (s *Store) ListPage(ctx context.Context, prefixURL, token string) (objects []Object, nextToken string, err error) {
	r := s.startRequest(ctx, prefixURL)
	defer r.Close()
	bucket, prefix := splitURL(prefixURL)
	input := &s3.ListObjectsV2Input{Bucket: &bucket, Prefix: &prefix}
	if token != "" {
		input.ContinuationToken = &token
	}
	page, err := s.client.ListObjectsV2(r.ctx, input)
	if err != nil {
		return nil, "", r.convertError(err)
	}
	// The SDK decodes an empty body, or a proxy's error page, without an error.
	if page.IsTruncated == nil && page.Name == nil && page.KeyCount == nil && len(page.Contents) == 0 {
		return nil, "", fmt.Errorf("%s: %w: the response is no listing", prefixURL, client.ErrStoreUnavailable)
	}
	if page.IsTruncated == nil || *page.IsTruncated {
		nextToken = aws.ToString(page.NextContinuationToken)
	}
	if nextToken == "" && aws.ToBool(page.IsTruncated) || nextToken != "" && nextToken == token {
		return nil, "", fmt.Errorf("%s: the listing may be incomplete: a truncated page has no new NextContinuationToken, which ListObjectsV2 requires", prefixURL)
	}
	for _, object := range page.Contents {
		key, sizeBytes := aws.ToString(object.Key), aws.ToInt64(object.Size)
		if strings.HasSuffix(key, "/") && sizeBytes > 0 {
			return nil, "", fmt.Errorf("%s: the key %q ends with a slash like a directory marker, but has %d bytes; rename that object, or list the others in a manifest", prefixURL, key, sizeBytes)
		}
		objects = append(objects, Object{urlPrefix + bucket + "/" + key, aws.ToString(object.ETag), sizeBytes})
	}
	return objects, nextToken, nil
}

// request is one call to the store, and the reader of its response's body.
type request struct {
	*Store
	url       string
	ctx       context.Context
	cancel    context.CancelCauseFunc
	idleTimer *time.Timer
	body      io.ReadCloser
}

func (s *Store) startRequest(ctx context.Context, url string) *request {
	ctx, cancel := context.WithCancelCause(ctx)
	return &request{Store: s, url: url, ctx: ctx, cancel: cancel, idleTimer: time.AfterFunc(s.idleTimeout, func() { cancel(errIdle) })}
}

func (r *request) Read(buffer []byte) (int, error) {
	r.idleTimer.Reset(r.idleTimeout)
	defer r.idleTimer.Stop()
	count, err := r.body.Read(buffer)
	if err != nil && err != io.EOF { //nolint:errorlint // Only io.EOF itself is a regular end.
		err = r.convertError(err)
	}
	return count, err
}

func (r *request) Close() (err error) {
	if r.idleTimer.Stop(); r.body != nil {
		err = r.body.Close()
	}
	r.cancel(nil)
	return err
}

// convertError marks the errors that may pass.
func (r *request) convertError(err error) error {
	response, hasResponse := errors.AsType[*awshttp.ResponseError](err)
	switch {
	case errors.Is(context.Cause(r.ctx), errIdle):
		err = fmt.Errorf("%w: %w of %v", client.ErrStoreUnavailable, errIdle, r.idleTimeout)
	case r.ctx.Err() != nil:
		err = r.ctx.Err()
	case r.body != nil, retry.IsErrorRetryables(retry.DefaultRetryables).IsErrorRetryable(err).Bool(), hasResponse && response.HTTPStatusCode() == http.StatusTooManyRequests,
		hasResponse && response.HTTPStatusCode() > http.StatusNotImplemented,
		hasResponse && response.HTTPStatusCode() == http.StatusOK: // The body could not be read.
		err = fmt.Errorf("%w: %w", client.ErrStoreUnavailable, err)
	case hasResponse && response.HTTPStatusCode() == http.StatusNotFound:
		err = fs.ErrNotExist
	case hasResponse && response.HTTPStatusCode() != 0:
		err = inaccessibleError{err}
	}
	return fmt.Errorf("%s: %w", r.url, err)
}
