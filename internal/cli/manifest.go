package cli

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"unicode"

	textunicode "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/milvale/sidelog/api"
)

const maxReportedErrors = 20

// importEntry is a file or directory to import into a group.
type importEntry struct {
	group, path string
	// origin prefixes errors: "MANIFEST:LINE: ", or empty for an argument.
	origin string
}

// importFile is one regular file of an importEntry.
type importFile struct {
	importEntry
	// name is part of the idempotency key: the base name of a file that was
	// listed itself, or the path below the directory that was listed.
	name      string
	sizeBytes int64
}

// loadManifest reads the manifest at path, or standard input if path is "-".
func loadManifest(path string) ([]importEntry, error) {
	if path == "-" {
		return parseManifest(os.Stdin, path)
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("open --manifest: %w", err)
	}
	defer file.Close()
	return parseManifest(file, path)
}

// parseManifest parses lines of "GROUP PATH". PATH is the rest of the line,
// optionally in double quotes, and is relative to the manifest's directory.
func parseManifest(input io.Reader, manifestPath string) ([]importEntry, error) {
	content, err := io.ReadAll(transform.NewReader(input, textunicode.BOMOverride(transform.Nop)))
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", manifestPath, err)
	}
	var (
		entries []importEntry
		errs    []error
	)
	for index, line := range strings.Split(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(content)), "\n") {
		if line = strings.TrimSpace(line); line == "" || line[0] == '#' {
			continue
		}
		entry, err := parseManifestLine(line, filepath.Dir(manifestPath))
		entry.origin = fmt.Sprintf("%s:%d: ", manifestPath, index+1)
		if err != nil {
			errs = append(errs, fmt.Errorf("%s%w", entry.origin, err))
		}
		entries = append(entries, entry)
	}
	if len(entries) == 0 {
		return nil, fmt.Errorf("manifest %s lists no files, expected lines of GROUP PATH", manifestPath)
	}
	return entries, joinFirstErrors(errs)
}

func parseManifestLine(line, directory string) (importEntry, error) {
	separatorIndex := strings.IndexFunc(line, unicode.IsSpace)
	if separatorIndex < 0 {
		return importEntry{}, fmt.Errorf("expected GROUP and PATH separated by a space or a tab, found %.140q", line)
	}
	group, path := line[:separatorIndex], strings.TrimSpace(line[separatorIndex:])
	if len(path) > 2 && path[0] == '"' && path[len(path)-1] == '"' {
		path = path[1 : len(path)-1]
	}
	if !filepath.IsAbs(path) {
		path = filepath.Join(directory, path)
	}
	return importEntry{group: group, path: path}, api.ValidateName("group", group)
}

// listImportFiles expands directories, in lexical order, and checks that every file is readable.
func listImportFiles(entries []importEntry) ([]importFile, error) {
	var (
		files []importFile
		errs  []error
	)
	for _, entry := range entries {
		entryFiles, err := listEntryFiles(entry)
		if err != nil {
			errs = append(errs, fmt.Errorf("%s%s", entry.origin, escapeText(err.Error())))
		}
		files = append(files, entryFiles...)
	}
	return files, joinFirstErrors(errs)
}

func listEntryFiles(entry importEntry) ([]importFile, error) {
	if info, err := os.Stat(entry.path); err != nil || !info.IsDir() {
		file, err := inspectFile(entry, filepath.Base(entry.path))
		return []importFile{file}, err
	}
	var files []importFile
	// The trailing separator makes WalkDir follow a root that is a symbolic link.
	err := filepath.WalkDir(entry.path+string(filepath.Separator), func(path string, child fs.DirEntry, err error) error {
		if err != nil || child.IsDir() {
			return err
		}
		name, err := filepath.Rel(entry.path, path)
		if err != nil {
			return err
		}
		file, err := inspectFile(importEntry{group: entry.group, path: path, origin: entry.origin}, name)
		files = append(files, file)
		return err
	})
	if err == nil && len(files) == 0 {
		err = fmt.Errorf("directory %s holds no files", entry.path)
	}
	return files, err
}

func inspectFile(entry importEntry, name string) (importFile, error) {
	info, err := os.Stat(entry.path)
	if err != nil {
		return importFile{}, err
	}
	if !info.Mode().IsRegular() {
		return importFile{}, fmt.Errorf("%s is not a regular file", entry.path)
	}
	file, err := os.Open(entry.path)
	if err != nil {
		return importFile{}, err
	}
	return importFile{importEntry: entry, name: name, sizeBytes: info.Size()}, file.Close()
}

// joinFirstErrors is errors.Join with a bound on the length of the message.
func joinFirstErrors(errs []error) error {
	if len(errs) > maxReportedErrors {
		errs = append(errs[:maxReportedErrors:maxReportedErrors], fmt.Errorf("and %d more errors", len(errs)-maxReportedErrors))
	}
	return errors.Join(errs...)
}
