package cli

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/localfile"
	"github.com/milvale/sidelog/internal/s3source"
	"github.com/milvale/sidelog/internal/wakeup"
)

// maxHeaderSearchBytes allows for comments that a user has added above the header.
const maxHeaderSearchBytes = 4096

// isRemainingManifest reports whether path exists and has a column that only --remaining writes, in any format of a CSV manifest.
func isRemainingManifest(path string) (bool, error) {
	var head string
	file, err := os.Open(path)
	if err == nil {
		defer file.Close()
		head, err = decodeManifest(io.LimitReader(file, maxHeaderSearchBytes))
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, fmt.Errorf("cannot write --remaining %s: %w", path, err)
	}
	header, _ := findCSVHeader(head)
	return header.isRemaining(), nil
}

// checkRemainingIsNotInput fails if --remaining would overwrite or create a file of any shard, or drop the rows of other shards.
func (c *importCommand) checkRemainingIsNotInput(entries []importEntry) error {
	if c.readsRemaining() && len(c.otherShardEntries) > 0 {
		return fmt.Errorf("--remaining %s is the --manifest, whose rows of other shards it would drop; name another file", c.remainingPath)
	}
	localEntries := slices.DeleteFunc(slices.Concat(entries, c.otherShardEntries), func(entry importEntry) bool { return s3source.IsURL(entry.path) })
	inputPath, err := c.findRemainingInput(localEntries)
	if inputPath != "" {
		return fmt.Errorf("--remaining %s is the input file %s, which it would overwrite; name another file", c.remainingPath, inputPath)
	}
	return err
}

// findRemainingInput returns the path under which entries have the file of --remaining, or "". A directory may hold a manifest.
func (c *importCommand) findRemainingInput(entries []importEntry) (string, error) {
	remaining, _ := os.Stat(c.remainingPath) // The write reports any error other than a missing file.
	if remaining == nil {
		return findEntryByPath(entries, c.remainingPath), nil
	}
	if isManifest, err := isRemainingManifest(c.remainingPath); isManifest || c.readsRemaining() || err != nil {
		return findEntryOfFile(entries, c.remainingPath, remaining), err
	}
	lister := fileLister{report: io.Discard}
	if err := lister.listEntries(c.command.Context(), entries); err != nil {
		return "", err
	}
	for _, file := range lister.files {
		if info, _ := os.Stat(file.path); os.SameFile(info, remaining) {
			return file.path, nil
		}
	}
	return "", nil
}

// findEntryOfFile returns the path of the entry that is the file at path, whose status is expected, or "".
// Like the listing, it does not inspect a file with a SHA-256.
func findEntryOfFile(entries []importEntry, path string, expected fs.FileInfo) string {
	for _, entry := range entries {
		if entry.sha256 != nil {
			continue
		}
		if actual, _ := os.Stat(entry.path); os.SameFile(actual, expected) {
			return entry.path
		}
	}
	return findEntryByPath(entries, path)
}

// findEntryByPath returns the path of the entry that names the existing or missing file at path, or "".
func findEntryByPath(entries []importEntry, path string) string {
	directory, name := filepath.Split(path)
	expected, _ := os.Stat(directory + ".") // A missing directory is the same as no other.
	for _, entry := range entries {
		if entryDirectory, entryName := filepath.Split(entry.path); entryName == name {
			if actual, _ := os.Stat(entryDirectory + "."); os.SameFile(actual, expected) {
				return entry.path
			}
		}
	}
	return ""
}

// remainingInterval bounds the work that a resume after a crash repeats.
const remainingInterval = 10 * time.Second

var (
	// outdatedMarker follows the remaining manifest of an earlier run, until this process can replace it.
	outdatedMarker  = fmt.Sprintf("OUTDATED,,%016x\n", rand.Uint64())
	outdatedPattern = regexp.MustCompile(`(?m)^OUTDATED,,[0-9a-f]{16}`)
)

// fileOutcome is what a remaining manifest needs of a file's result. The zero value is that of a file that is not saved.
type fileOutcome struct {
	isSaved, mustStayListed bool
	offset                  uint64
}

// remainingManifest is the file of --remaining. An import of it has the verdicts of the full list.
type remainingManifest struct {
	path  string
	list  *importListFlags
	files []importFile

	mutex    sync.Mutex
	outcomes []fileOutcome
	// isCurrent is set while the file at path reflects outcomes.
	isCurrent bool
}

func newRemainingManifest(path string, list *importListFlags, files []importFile) *remainingManifest {
	return &remainingManifest{path: path, list: list, files: files, outcomes: make([]fileOutcome, len(files))}
}

func (m *remainingManifest) recordResult(fileIndex int, result client.ImportResult) {
	if result.Err == nil {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.outcomes[fileIndex], m.isCurrent = fileOutcome{isSaved: true, mustStayListed: result.MustStayListed, offset: result.Offset}, false
	}
}

// startUpdates writes the manifest after each interval, and a last time in stop.
func (m *remainingManifest) startUpdates(interval time.Duration) (stop func() error) {
	var updates sync.WaitGroup
	ctx, cancel := context.WithCancel(context.Background())
	updates.Go(func() {
		for wakeup.Sleep(ctx, interval) {
			_ = m.write() // The previous version stays valid, and stop reports an error that lasts.
		}
	})
	return func() error {
		cancel()
		updates.Wait()
		return m.write()
	}
}

// write replaces the file atomically, unless it is current or path is empty.
func (m *remainingManifest) write() error {
	m.mutex.Lock()
	outcomes, isCurrent := slices.Clone(m.outcomes), m.isCurrent
	m.isCurrent = true
	m.mutex.Unlock()
	if isCurrent || m.path == "" {
		return nil
	}
	if err := localfile.WriteDurably(m.path, func(output io.Writer) error { return m.writeRows(output, outcomes) }); err != nil {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.isCurrent = false
		return fmt.Errorf("cannot write --remaining %s: %w", m.path, err)
	}
	return nil
}

// writeRows lists the groups that have an unsaved file. A group's first row has the offsets of the rows that are omitted.
func (m *remainingManifest) writeRows(output io.Writer, outcomes []fileOutcome) error {
	workingDirectory, err := filepath.Abs(".")
	if err != nil {
		return err
	}
	formatPath := func(path string) string {
		if path != "" && !isAbsolute(path) {
			path = workingDirectory + string(filepath.Separator) + path // filepath.Join would remove ".." after a link.
		}
		return quoteField(path)
	}
	isIncomplete, omittedOffsets := map[string]bool{}, map[string][]client.OffsetRange{}
	for index, outcome := range outcomes {
		switch group := m.files[index].group; {
		case !outcome.isSaved:
			isIncomplete[group] = true
		case !outcome.mustStayListed:
			omittedOffsets[group] = append(omittedOffsets[group], client.OffsetRange{First: outcome.offset, Last: outcome.offset})
		}
	}
	writer, hasRow := bufio.NewWriter(output), map[string]bool{}
	fmt.Fprint(writer, remainingHeader)
	for index, file := range m.files {
		if outcome := outcomes[index]; !isIncomplete[file.group] || outcome.isSaved && !outcome.mustStayListed {
			continue
		}
		var savedOffsets string
		if !hasRow[file.group] {
			hasRow[file.group], savedOffsets = true, formatOffsetRanges(append(omittedOffsets[file.group], m.list.savedOffsets[file.group]...))
		}
		if m.list.skipsAmbiguous {
			file.assumption = cmp.Or(file.assumption, client.AssumeSameName)
		}
		fmt.Fprintf(writer, "%s,%s,%s,%x,%s,%s,%s,%s,%s,%s,%s,%s,%t\n", file.group, formatPath(file.path), formatOptional(file.sizeBytes), file.sha256,
			quoteField(file.id), quoteField(m.list.jobID), formatOptional(file.epoch), file.formatCorrection(), assumptionNames[file.assumption],
			savedOffsets, formatPath(file.directory), formatOptional(file.defaultEpoch), file.includesHidden)
	}
	return writer.Flush()
}

// formatOffsetRanges sorts ranges, and joins those that touch.
func formatOffsetRanges(ranges []client.OffsetRange) string {
	slices.SortFunc(ranges, func(a, b client.OffsetRange) int { return cmp.Compare(a.First, b.First) })
	var texts []string
	for len(ranges) > 0 {
		joined := ranges[0]
		for ranges = ranges[1:]; len(ranges) > 0 && ranges[0].First <= joined.Last+1; ranges = ranges[1:] {
			joined.Last = max(joined.Last, ranges[0].Last)
		}
		texts = append(texts, fmt.Sprintf("%d..%d", joined.First, joined.Last))
	}
	return strings.Join(texts, " ")
}

// markOutdated makes the file at path, if there is one, unusable as a manifest, and keeps its rows.
func markOutdated(path string) error {
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	text, err := decodeManifest(bytes.NewReader(content))
	if err != nil {
		return err
	}
	if text != string(content) {
		text = "\ufeff" + text // Spreadsheets need the byte order mark to recognize UTF-8.
	}
	return localfile.WriteDurably(path, func(output io.Writer) error {
		_, err := io.WriteString(output, strings.TrimSuffix(text, "\n")+"\n"+outdatedMarker)
		return err
	})
}

// quoteField also quotes trailing spaces, which csv.Writer does not.
func quoteField(text string) string {
	if strings.ContainsAny(text, "\",\r\n") || text != strings.TrimSpace(text) {
		return `"` + strings.ReplaceAll(text, `"`, `""`) + `"`
	}
	return text
}

func formatOptional[T any](value *T) string {
	if value == nil {
		return ""
	}
	return fmt.Sprint(*value)
}
