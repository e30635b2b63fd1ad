package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/localpath"
	"github.com/milvale/sidelog/internal/s3source"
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
	// listedETag is set for an object below a listed prefix.
	listedETag string
	// err is why the file cannot be imported, if that is known without the cluster.
	err error
}

// getSizeBytes returns 0 if neither the manifest nor the listing has the size.
func (f *importFile) getSizeBytes() int64 { return *cmp.Or(f.sizeBytes, &f.listedBytes) }

// fileLister expands directories and prefixes, in lexical order.
type fileLister struct {
	// includesHidden also lists the names below a directory that start with a dot or match markerPattern. The others go to report.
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

	files []importFile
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
		if err := l.addEntry(ctx, entry); ctx.Err() != nil {
			return context.Cause(ctx)
		} else if err != nil {
			l.files = append(l.files, importFile{importEntry: entry, err: err})
		}
	}
	return nil
}

// addEntry adds no file if it fails.
func (l *fileLister) addEntry(ctx context.Context, entry importEntry) (err error) {
	var info fs.FileInfo
	isURL := s3source.IsURL(entry.path)
	if !isURL && entry.sha256 == nil {
		info, err = os.Stat(entry.path)
	}
	switch isDirectory := info != nil && info.IsDir() || isURL && s3source.IsPrefix(entry.path); {
	case os.SameFile(info, l.excludedFile):
		return fmt.Errorf("%s is the file of --remaining", entry.path)
	case strings.HasSuffix(entry.path, copyingSuffix):
		return fmt.Errorf("%s is an incomplete copy, which Hadoop renames once it is complete", entry.path)
	case !isDirectory:
		l.files = append(l.files, newListedFile(entry, info, err))
		return nil
	case entry.id != "" || entry.sizeBytes != nil || entry.sha256 != nil:
		return fmt.Errorf("%s is a directory, which can have no size, sha256 or id", entry.path)
	}
	return l.addDirectory(ctx, entry)
}

// newListedFile takes the results of os.Stat, which are both nil if it was not called.
func newListedFile(entry importEntry, info fs.FileInfo, err error) importFile {
	switch {
	case info == nil:
		return importFile{importEntry: entry, err: err}
	case !info.Mode().IsRegular():
		return importFile{importEntry: entry, err: fmt.Errorf("%s is not a regular file", entry.path)}
	}
	return importFile{importEntry: entry, info: info, listedBytes: info.Size()}
}

// makeChild returns the entry of path, which is below the directory e.
func (e importEntry) makeChild(path string) importEntry {
	e.path, e.directory = path, cmp.Or(e.directory, e.path)
	return e
}

// listDirectory returns everything below a local directory, except what is below a hidden one that is not imported.
// The path of each directory ends with a separator.
func (l *fileLister) listDirectory(entry importEntry) (children []importFile) {
	// The trailing separator makes WalkDir follow a root that is a symbolic link.
	root := entry.path + "/"
	_ = filepath.WalkDir(root, func(path string, found fs.DirEntry, err error) error { // Each error becomes a file's.
		switch child := entry.makeChild(path); {
		case err != nil:
			children = append(children, importFile{importEntry: child, err: err})
		case !found.IsDir():
			if info, err := os.Stat(path); !os.SameFile(info, l.excludedFile) {
				children = append(children, newListedFile(child, info, err))
			}
		case path != root:
			child.path += "/"
			children = append(children, importFile{importEntry: child})
			if found.Name()[0] == '.' && !l.includesHidden && !entry.includesHidden && !stagingPattern.MatchString(child.path) {
				return fs.SkipDir
			}
		}
		return nil
	})
	return children
}

// listPrefix returns the objects and directory markers below a prefix.
func (l *fileLister) listPrefix(ctx context.Context, entry importEntry) (children []importFile, err error) {
	for token, isLast := "", false; !isLast; isLast = token == "" {
		var page []s3source.Object
		if page, token, err = l.listPage(ctx, entry.path, token); err != nil {
			return nil, err
		}
		for _, object := range page {
			children = append(children, importFile{importEntry: entry.makeChild(object.URL), listedBytes: object.SizeBytes, listedETag: object.ETag})
		}
	}
	return children, nil
}

// addDirectory adds the files of a directory or prefix, or else fails without adding one.
func (l *fileLister) addDirectory(ctx context.Context, entry importEntry) (err error) {
	var children []importFile
	rootPath, rootName := entry.path, filepath.Base(entry.path)+"/"
	if !s3source.IsURL(entry.path) {
		entry.path = localpath.Clean(entry.path)
		// WalkDir cleans the paths, so those below "." have no prefix.
		children, rootPath = l.listDirectory(entry), strings.TrimSuffix(filepath.Join(entry.path, "x"), "x")
	} else if children, err = l.listPrefix(ctx, entry); err != nil {
		return err
	}
	// WalkDir sorts each directory by itself, which puts "a/x" before "a-b/x", and not every store lists in order.
	slices.SortStableFunc(children, func(a, b importFile) int { return strings.Compare(a.path, b.path) })
	names := make([]string, len(children))
	for index, child := range children {
		names[index] = rootName + strings.TrimPrefix(child.path, rootPath)
	}
	if err := checkJobOutput(names, func(name string) ([]byte, error) { return l.readFile(ctx, children[slices.Index(names, name)].path) }); err != nil {
		return fmt.Errorf("%s holds the output of an unfinished or failed job: %w; import it once the job has succeeded and that is removed, or list the complete files", entry.path, err)
	}
	fileCount, hiddenCount, markerNames := len(l.files), 0, []string(nil)
	for index, child := range children {
		name, includesAll := names[index][len(rootName)-1:], l.includesHidden || entry.includesHidden
		isDirectory := strings.HasSuffix(name, "/") && child.err == nil
		switch {
		case !includesAll && !isDirectory && markerPattern.MatchString(path.Base(name)):
			markerNames = append(markerNames, name[1:])
		case !includesAll && strings.Contains(name, "/.") && !stagingPattern.MatchString(name):
			hiddenCount++
			fmt.Fprintf(l.report, "%sskipped hidden %s; --include-hidden imports it\n", entry.origin, escapeText(strings.TrimSuffix(child.path, "/")))
		case !isDirectory:
			l.files = append(l.files, child)
		}
	}
	if len(markerNames) > 0 {
		fmt.Fprintf(l.report, "%sskipped %d marker and checksum files of Spark or Hadoop in %s, such as %s; --include-hidden imports them\n",
			entry.origin, len(markerNames), escapeText(entry.path), escapeText(markerNames[len(markerNames)-1]))
	}
	switch {
	case len(l.files) > fileCount:
		return nil
	case hiddenCount+len(markerNames) > 0:
		return fmt.Errorf("directory %s %w other than hidden ones and markers, which --include-hidden imports", entry.path, errNoFiles)
	}
	return fmt.Errorf("directory %s %w", entry.path, errNoFiles)
}

func (l *fileLister) readFile(ctx context.Context, path string) ([]byte, error) {
	if !s3source.IsURL(path) {
		return os.ReadFile(path)
	}
	object, _, err := l.objects.Open(ctx, path)
	if err != nil {
		return nil, err
	}
	defer object.Close()
	return io.ReadAll(object)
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
