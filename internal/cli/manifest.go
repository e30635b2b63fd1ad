package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"unicode"

	textunicode "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/localpath"
	"github.com/milvale/sidelog/internal/s3source"
)

const maxReportedErrors = 20

// manifest is the list of an import.
type manifest struct {
	path    string
	entries []importEntry
	// jobID is the value of the column job_id.
	jobID          string
	ignoredColumns []string
}

// importEntry is a file or directory to import into a group.
type importEntry struct {
	group, path string
	// origin prefixes errors: "MANIFEST:LINE: ", or empty for an argument.
	origin string
	// epoch replaces --epoch, which replaces defaultEpoch: the --epoch of the run that wrote the manifest.
	epoch, defaultEpoch *uint64
	// The remaining fields are optional columns of a CSV manifest. client.ImportFile describes them.
	id, directory string
	sizeBytes     *int64
	sha256        []byte
	override
	// savedOffsets holds those of the group's saved files that the manifest omits.
	savedOffsets []client.OffsetRange
	// includesHidden is the --include-hidden of the run that wrote the manifest.
	includesHidden bool
}

// loadManifest reads the manifest at path, or standard input if path is "-".
func loadManifest(path string) (*manifest, error) {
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

// decodeManifest reads UTF-8, or UTF-16 with a byte order mark, and drops that mark.
func decodeManifest(input io.Reader) (string, error) {
	content, err := io.ReadAll(transform.NewReader(input, textunicode.BOMOverride(transform.Nop)))
	return string(content), err
}

// parseManifest parses CSV with a header, or else lines of "GROUP[@EPOCH] PATH".
func parseManifest(input io.Reader, manifestPath string) (*manifest, error) {
	content, err := decodeManifest(input)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", manifestPath, err)
	}
	// A pipe may yield the file that this process has just marked.
	m, text := &manifest{path: manifestPath}, strings.Replace(content, outdatedMarker, "", 1)
	if outdatedPattern.MatchString(text) {
		return nil, fmt.Errorf("manifest %s is outdated: an import with this --remaining ended before it had read its list; run that import again, "+
			"or delete the lines OUTDATED to import what the run before it left", manifestPath)
	}
	header, isCSV := findCSVHeader(text)
	if isCSV {
		err = m.parseCSV(header)
	} else {
		err = m.parseLines(text)
	}
	if err == nil && len(m.entries) == 0 && !header.isRemaining() {
		err = fmt.Errorf("manifest %s lists no files, expected lines of GROUP PATH, or rows below a CSV header", manifestPath)
	}
	return m, err
}

// cutLine splits text at its first LF, CRLF or CR.
func cutLine(text string) (line, rest string) {
	index := strings.IndexAny(text, "\r\n")
	if index < 0 {
		return text, ""
	}
	return text[:index], strings.TrimPrefix(strings.TrimPrefix(text[index:], "\r"), "\n")
}

// errorCellPattern matches a line that starts with a spreadsheet's error value, such as #N/A or #REF!, and has more cells.
var errorCellPattern = regexp.MustCompile(`^#(N/\p{Lu}|Н/Д|NV|[\p{Lu}¡¿/0]+[!?])\s`)

func isBlankOrComment(line string) bool {
	line = strings.TrimSpace(line)
	return line == "" || line[0] == '#' && !errorCellPattern.MatchString(line)
}

func (m *manifest) parseLines(text string) error {
	var errs []error
	for lineNumber := 1; text != ""; lineNumber++ {
		var line string
		if line, text = cutLine(text); !isBlankOrComment(line) {
			errs = m.addEntry(errs, lineNumber, func(entry *importEntry) error { return m.parseLine(entry, strings.TrimSpace(line)) })
		}
	}
	return joinFirstErrors(errs)
}

// addEntry adds the entry that parse fills, and appends any error to errs.
func (m *manifest) addEntry(errs []error, lineNumber int, parse func(*importEntry) error) []error {
	entry := importEntry{origin: m.formatOrigin(lineNumber)}
	if err := parse(&entry); err != nil {
		return append(errs, fmt.Errorf("%s%w", entry.origin, err))
	}
	m.entries = append(m.entries, entry)
	return errs
}

func (m *manifest) formatOrigin(lineNumber int) string {
	return fmt.Sprintf("%s:%d: ", m.path, lineNumber)
}

// parseLine takes the rest of the line as PATH, optionally in double quotes.
func (m *manifest) parseLine(entry *importEntry, line string) error {
	separatorIndex := strings.IndexFunc(line, unicode.IsSpace)
	if separatorIndex < 0 {
		return fmt.Errorf("expected GROUP and PATH separated by a space or a tab, or a CSV header with the columns group and path; found %.140q", line)
	}
	entry.path = m.resolvePath(trimQuotes(strings.TrimSpace(line[separatorIndex:])))
	return entry.setGroup(trimQuotes(line[:separatorIndex]))
}

// resolvePath makes path relative to the manifest's directory.
func (m *manifest) resolvePath(path string) string {
	if s3source.IsURL(path) {
		return path
	}
	if filepath.IsAbs(path) {
		return localpath.Clean(path)
	}
	directory, _ := filepath.Split(m.path)
	return localpath.Clean(directory + path)
}

func isAbsolute(path string) bool { return filepath.IsAbs(path) || s3source.IsURL(path) }

// setGroup parses GROUP[@EPOCH].
func (e *importEntry) setGroup(text string) error {
	group, epochText, hasEpoch := strings.Cut(text, "@")
	if e.group = group; hasEpoch {
		epoch, err := strconv.ParseUint(epochText, 10, 64)
		if e.epoch = &epoch; err != nil {
			return fmt.Errorf("invalid epoch %.140q of group %.140q: expected a decimal number", epochText, group)
		}
	}
	return api.ValidateName("group", group)
}

func trimQuotes(field string) string {
	if len(field) > 2 && field[0] == '"' && field[len(field)-1] == '"' {
		return field[1 : len(field)-1]
	}
	return field
}

// joinFirstErrors is errors.Join with a bound on the length of the message.
func joinFirstErrors(errs []error) error {
	if len(errs) > maxReportedErrors {
		errs = append(errs[:maxReportedErrors:maxReportedErrors], fmt.Errorf("and %d more errors", len(errs)-maxReportedErrors))
	}
	return errors.Join(errs...)
}
