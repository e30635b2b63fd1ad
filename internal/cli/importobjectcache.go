package cli

import (
	"context"
	"errors"
	"io"
	"sync"
	"syscall"

	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/s3source"
)

const maxStatAttempts = 3

// objectCache is the client.ObjectStore of import-status. It spares each scan of --wait a request for every saved object.
type objectCache struct {
	store *s3source.Store
	// loadStore loads the S3 configuration at its first use in a scan, because most manifests need no access to their objects.
	loadStore func() error
	// infos maps a URL to its client.ObjectInfo.
	infos sync.Map
}

// startScan takes the versions that the listing of files has. refreshesAll drops all others.
func (c *objectCache) startScan(ctx context.Context, files []importFile, refreshesAll bool) {
	if refreshesAll {
		c.infos.Clear()
	}
	for _, file := range files {
		if file.listedETag != "" {
			c.infos.Store(file.path, client.ObjectInfo{SizeBytes: file.listedBytes, Version: file.listedETag})
		}
	}
	c.loadStore = sync.OnceValue(func() (err error) {
		if c.store == nil {
			c.store, err = s3source.New(ctx)
		}
		return err
	})
}

func (c *objectCache) Stat(ctx context.Context, url string) (info client.ObjectInfo, err error) {
	if cached, isCached := c.infos.Load(url); isCached {
		return cached.(client.ObjectInfo), nil
	}
	if err := c.loadStore(); err != nil {
		return info, err
	}
	// A store may close an idle connection, which must not make the object unknown.
	for range maxStatAttempts {
		if info, err = c.store.Stat(ctx, url); !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) && !errors.Is(err, syscall.ECONNRESET) {
			break
		}
	}
	if err == nil {
		c.infos.Store(url, info)
	}
	return info, err
}

func (c *objectCache) Open(ctx context.Context, url string) (io.ReadCloser, client.ObjectInfo, error) {
	if err := c.loadStore(); err != nil {
		return nil, client.ObjectInfo{}, err
	}
	return c.store.Open(ctx, url)
}
