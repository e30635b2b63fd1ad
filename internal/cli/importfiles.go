package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/localpath"
	"github.com/milvale/sidelog/internal/s3source"
	"github.com/milvale/sidelog/internal/sourceid"
	"github.com/milvale/sidelog/internal/wakeup"
)

const listingRetryInterval = 500 * time.Millisecond

var errNoFiles = errors.New("holds no files")

// importFile is one regular file or object of an importEntry.
type importFile struct {
	importEntry
	// info is nil for an object, and for a file with a SHA-256, which the client inspects only if it is missing.
	info fs.FileInfo
	// listedBytes is the size from info, or from the listing of a prefix.
	listedBytes int64
	// objectVersion is the sourceid.HashETag of an object below a listed prefix, or one that import-status has inspected.
	objectVersion uint64
	// err is why the file cannot be imported, if that is known without the cluster.
	err error
}

// getSizeBytes returns 0 if neither the manifest nor the listing has the size.
func (f *importFile) getSizeBytes() int64 { return *cmp.Or(f.sizeBytes, &f.listedBytes) }

func (e *importEntry) getName() string {
	return (&client.ImportFile{Path: e.path, Directory: e.directory, ID: e.id}).GetName()
}

// getRelativePath returns the one spelling of relativePath. It keeps "..", whose meaning depends on the machine's links.
func (e *importEntry) getRelativePath() string {
	return strings.Join(slices.DeleteFunc(strings.Split(e.relativePath, "/"), func(element string) bool { return element == "" || element == "." }), "/")
}

// fileLister expands directories and prefixes, in lexical order.
type fileLister struct {
	// includesHidden also lists the names below a directory that start with a dot. The others go to report.
	includesHidden bool
	report         io.Writer
	// excludedFile, if set, is the command's own output, which a directory may hold.
	excludedFile fs.FileInfo
	// objects is nil unless an entry is a URL or, if isListingOnly, a prefix.
	isListingOnly bool
	objects       *s3source.Store
	// retryTimeout is how long a listing is repeated while the object store fails. It counts from outageStartTime.
	retryTimeout    time.Duration
	outageStartTime time.Time

	files       []importFile
	hiddenCount int
}

// listEntries replaces files.
func (l *fileLister) listEntries(ctx context.Context, entries []importEntry) (err error) {
	if l.objects == nil && slices.ContainsFunc(entries, func(entry importEntry) bool {
		return s3source.IsURL(entry.path) && (!l.isListingOnly || s3source.IsPrefix(entry.path))
	}) {
		if l.objects, err = s3source.New(ctx); err != nil {
			return err
		}
	}
	l.files = make([]importFile, 0, len(entries))
	for _, entry := range entries {
		fileCount, hiddenCount := len(l.files), l.hiddenCount
		switch l.addEntry(ctx, entry); {
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case len(l.files) > fileCount:
		case l.hiddenCount > hiddenCount:
			l.addFile(entry, nil, fmt.Errorf("directory %s %w other than hidden ones, which --include-hidden imports", entry.path, errNoFiles))
		default:
			l.addFile(entry, nil, fmt.Errorf("directory %s %w", entry.path, errNoFiles))
		}
	}
	return nil
}

func (l *fileLister) addEntry(ctx context.Context, entry importEntry) {
	var (
		info fs.FileInfo
		err  error
	)
	isURL := s3source.IsURL(entry.path)
	if !isURL && entry.sha256 == nil {
		info, err = os.Stat(entry.path)
	}
	switch isDirectory := info != nil && info.IsDir() || isURL && s3source.IsPrefix(entry.path); {
	case os.SameFile(info, l.excludedFile):
		l.addFile(entry, nil, fmt.Errorf("%s is the file of --remaining", entry.path))
	case !isDirectory:
		l.addFile(entry, info, err)
	case entry.id != "" || entry.sizeBytes != nil || entry.sha256 != nil:
		l.addFile(entry, nil, fmt.Errorf("%s is a directory, which can have no size, sha256 or id", entry.path))
	case isURL:
		l.addPrefix(ctx, entry)
	default:
		l.addDirectory(entry)
	}
}

func (l *fileLister) addFile(entry importEntry, info fs.FileInfo, err error) {
	if info != nil && !info.Mode().IsRegular() {
		info, err = nil, fmt.Errorf("%s is not a regular file", entry.path)
	}
	file := importFile{importEntry: entry, info: info, err: err}
	if info != nil {
		file.listedBytes = info.Size()
	}
	l.files = append(l.files, file)
}

// makeChild returns the entry of path, which is below the directory e.
func (e importEntry) makeChild(path string) importEntry {
	if name, err := filepath.Rel(e.path, path); err == nil && e.relativePath != "" {
		e.relativePath += "/" + name
	}
	if e.savedOffsets != nil {
		e.copyIndex = cmp.Or(e.copyIndex, new(uint32(0)))
	}
	e.path, e.directory = path, cmp.Or(e.directory, e.path)
	return e
}

// skipHidden reports child if isHidden, unless such names are included.
func (l *fileLister) skipHidden(child importEntry, isHidden bool) (isSkipped bool) {
	if isSkipped = isHidden && !l.includesHidden && !child.includesHidden; isSkipped {
		l.hiddenCount++
		fmt.Fprintf(l.report, "%sskipped hidden %s; --include-hidden imports it\n", child.origin, escapeText(child.path))
	}
	return isSkipped
}

func (l *fileLister) addDirectory(entry importEntry) {
	// The trailing separator makes WalkDir follow a root that is a symbolic link.
	entry.path = localpath.Clean(entry.path)
	root, fileCount := entry.path+string(filepath.Separator), len(l.files)
	_ = filepath.WalkDir(root, func(path string, found fs.DirEntry, err error) error { // Each error becomes a file's.
		switch child := entry.makeChild(path); {
		case err != nil:
			l.addFile(child, nil, err)
		case l.skipHidden(child, path != root && found.Name()[0] == '.'):
			if found.IsDir() {
				return fs.SkipDir
			}
		case !found.IsDir():
			if info, err := os.Stat(path); !os.SameFile(info, l.excludedFile) {
				l.addFile(child, info, err)
			}
		}
		return nil
	})
	// WalkDir sorts each directory by itself, which puts "a/x" before "a-b/x".
	slices.SortStableFunc(l.files[fileCount:], func(a, b importFile) int { return strings.Compare(a.path, b.path) })
}

func (l *fileLister) addPrefix(ctx context.Context, entry importEntry) {
	var objects []s3source.Object
	for token, isLast := "", false; !isLast; isLast = token == "" {
		page, nextToken, err := l.listPage(ctx, entry.path, token)
		if err != nil {
			l.addFile(entry, nil, err)
			return
		}
		objects, token = append(objects, page...), nextToken
	}
	slices.SortFunc(objects, func(a, b s3source.Object) int { return strings.Compare(a.URL, b.URL) }) // Not every store lists in order.
	for _, object := range objects {
		if child := entry.makeChild(object.URL); !l.skipHidden(child, strings.Contains("/"+strings.TrimPrefix(object.URL, entry.path), "/.")) {
			l.files = append(l.files, importFile{importEntry: child, listedBytes: object.SizeBytes, objectVersion: sourceid.HashETag(object.ETag)})
		}
	}
}

// listPage repeats s3source.Store.ListPage until retryTimeout has passed without a page.
func (l *fileLister) listPage(ctx context.Context, prefixURL, token string) (objects []s3source.Object, nextToken string, err error) {
	for {
		if objects, nextToken, err = l.objects.ListPage(ctx, prefixURL, token); !errors.Is(err, client.ErrStoreUnavailable) {
			l.outageStartTime = time.Time{}
			return objects, nextToken, err
		}
		if l.outageStartTime.IsZero() && l.retryTimeout > 0 {
			l.outageStartTime = time.Now()
			fmt.Fprintf(l.report, "retrying: %s\n", escapeText(err.Error()))
		}
		if time.Since(l.outageStartTime) >= l.retryTimeout || !wakeup.Sleep(ctx, listingRetryInterval) {
			return nil, "", err
		}
	}
}

// markCorrection sets isCorrection of the files that path names, by any spelling.
func markCorrection(files []importFile, path string) (isListed bool) {
	info, _ := os.Stat(path) // A missing file is the same as no other.
	for index, file := range files {
		if filepath.Base(file.path) != filepath.Base(path) {
			continue
		}
		if other, _ := os.Stat(file.path); file.path == path || os.SameFile(info, other) {
			files[index].isCorrection, isListed = true, true
		}
	}
	return isListed
}

// checkFilesSettled fails each file that changes within settleTime of its last change, and drops
// every info. An upload notices only a change during its own, often shorter, time.
func checkFilesSettled(ctx context.Context, files []importFile, settleTime time.Duration) error {
	var delay time.Duration
	for index := range files {
		if file := &files[index]; file.info != nil {
			// A modification time in the future, from another machine's clock, counts as now.
			delay = max(delay, settleTime-max(time.Since(file.info.ModTime()), 0))
		}
	}
	if delay > 0 && !wakeup.Sleep(ctx, delay) {
		return context.Cause(ctx)
	}
	for index := range files {
		if file := &files[index]; file.info != nil {
			info, err := os.Stat(file.path)
			if err == nil {
				err = client.CheckUnchanged(file.info, info)
			}
			file.info, file.err = nil, err
		}
	}
	return nil
}
