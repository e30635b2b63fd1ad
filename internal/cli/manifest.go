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
	"strconv"
	"strings"
	"time"
	"unicode"

	textunicode "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/wakeup"
)

const maxReportedErrors = 20

// importEntry is a file or directory to import into a group.
type importEntry struct {
	group, path string
	// origin prefixes errors: "MANIFEST:LINE: ", or empty for an argument.
	origin string
	// epoch, if set, replaces --epoch.
	epoch *uint64
	// includesHidden also imports the names below a directory that start with a dot.
	includesHidden bool
}

// importFile is one regular file of an importEntry.
type importFile struct {
	importEntry
	// name is the base name of a file that was listed itself, or the path below directory.
	name, directory string
	// info is nil for a hidden file or directory, which is skipped.
	info         fs.FileInfo
	isCorrection bool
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

// parseManifest parses lines of "GROUP[@EPOCH] PATH". PATH is the rest of the line,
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
	group, path := trimQuotes(line[:separatorIndex]), trimQuotes(strings.TrimSpace(line[separatorIndex:]))
	if !filepath.IsAbs(path) {
		path = filepath.Join(directory, path)
	}
	group, epochText, hasEpoch := strings.Cut(group, "@")
	entry := importEntry{group: group, path: path}
	if hasEpoch {
		epoch, err := strconv.ParseUint(epochText, 10, 64)
		if entry.epoch = &epoch; err != nil {
			return entry, fmt.Errorf("invalid epoch %.140q of group %.140q: expected GROUP@EPOCH with a decimal number", epochText, group)
		}
	}
	return entry, api.ValidateName("group", group)
}

func trimQuotes(field string) string {
	if len(field) > 2 && field[0] == '"' && field[len(field)-1] == '"' {
		return field[1 : len(field)-1]
	}
	return field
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
		childEntry := entry
		childEntry.path = path
		name, nameError := filepath.Rel(entry.path, path)
		if err := cmp.Or(err, nameError); err != nil {
			return err
		}
		if name != "." && child.Name()[0] == '.' && !entry.includesHidden {
			if files = append(files, importFile{importEntry: childEntry}); child.IsDir() {
				return fs.SkipDir
			}
			return nil
		}
		if child.IsDir() {
			return nil
		}
		file, err := inspectFile(childEntry, name)
		file.directory = entry.path
		files = append(files, file)
		return err
	})
	if err == nil && len(files) == 0 {
		err = fmt.Errorf("directory %s holds no files", entry.path)
	} else if err == nil && !slices.ContainsFunc(files, func(file importFile) bool { return file.info != nil }) {
		err = fmt.Errorf("directory %s holds no files other than hidden ones, which --include-hidden imports", entry.path)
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
	return importFile{importEntry: entry, name: name, info: info}, file.Close()
}

// removeHiddenFiles reports each file that it removes.
func removeHiddenFiles(files []importFile, report io.Writer) []importFile {
	return slices.DeleteFunc(files, func(file importFile) bool {
		if file.info == nil {
			fmt.Fprintf(report, "%sskipped hidden %s; --include-hidden imports it\n", file.origin, escapeText(file.path))
		}
		return file.info == nil
	})
}

// checkFilesSettled fails for each file that changes within settleTime of its last
// change. An upload notices only a change during its own, often shorter, time.
func checkFilesSettled(ctx context.Context, files []importFile, settleTime time.Duration) error {
	var delay time.Duration
	for _, file := range files {
		// A modification time in the future, from another machine's clock, counts as now.
		delay = max(delay, settleTime-max(time.Since(file.info.ModTime()), 0))
	}
	if delay > 0 && !wakeup.Sleep(ctx, delay) {
		return context.Cause(ctx)
	}
	var errs []error
	for _, file := range files {
		info, err := os.Stat(file.path)
		if err == nil {
			err = client.CheckUnchanged(file.info, info)
		}
		if err != nil {
			errs = append(errs, fmt.Errorf("%s%s: %s", file.origin, escapeText(file.path), escapeText(err.Error())))
		}
	}
	return joinFirstErrors(errs)
}

// joinFirstErrors is errors.Join with a bound on the length of the message.
func joinFirstErrors(errs []error) error {
	if len(errs) > maxReportedErrors {
		errs = append(errs[:maxReportedErrors:maxReportedErrors], fmt.Errorf("and %d more errors", len(errs)-maxReportedErrors))
	}
	return errors.Join(errs...)
}
