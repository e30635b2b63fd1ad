package cli

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/csv"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/localfile"
	"github.com/milvale/sidelog/internal/s3source"
)

const (
	// remainingHeader has every column. With at least minRemainingColumns and no row, it is the one manifest that may list no file.
	remainingHeader     = minRemainingColumns + ",relative_path,saved_offsets,include_hidden\n"
	minRemainingColumns = "group,path,size,sha256,id,job_id,epoch,directory,copy,default_epoch,correction"
	offsetRangeFormat   = "%d..%d"
)

var (
	manifestColumns = strings.Split(strings.TrimSpace(remainingHeader), ",")
	columnSpellings = strings.NewReplacer("sha_256", "sha256", "size_bytes", "size")
	// outdatedMarker follows the remaining manifest of an earlier run, until this process can replace it.
	outdatedMarker  = fmt.Sprintf("OUTDATED,,%016x\n", rand.Uint64())
	outdatedPattern = regexp.MustCompile(`(?m)^OUTDATED,,[0-9a-f]{16}`)
)

// csvHeader locates the header of a CSV manifest.
type csvHeader struct {
	delimiter  rune
	lineNumber int
	columns    []string
	// rows is the text after the header.
	rows string
}

// findCSVHeader looks for the columns group and path in the first line that is neither blank nor a comment.
func findCSVHeader(text string) (header csvHeader, isFound bool) {
	for header.rows = text; header.rows != ""; {
		var line string
		line, header.rows = cutLine(header.rows)
		header.lineNumber++
		// Spreadsheets save empty rows as delimiters, and some name the delimiter in a first line.
		if isBlankOrComment(strings.Trim(line, ",;")) || strings.HasPrefix(line, "sep=") {
			continue
		}
		for _, header.delimiter = range ",;\t" {
			header.columns, _ = newCSVReader(line, header.delimiter).Read() // A line that is not CSV is no header.
			for index, column := range header.columns {
				words := strings.FieldsFunc(strings.ToLower(column), func(r rune) bool { return strings.ContainsRune(" \t\u00a0-_", r) })
				header.columns[index] = columnSpellings.Replace(strings.Join(words, "_"))
			}
			if slices.Contains(header.columns, "group") && slices.Contains(header.columns, "path") {
				return header, true
			}
		}
		break
	}
	return csvHeader{}, false
}

func newCSVReader(text string, delimiter rune) *csv.Reader {
	reader := csv.NewReader(strings.NewReader(text))
	reader.Comma, reader.TrimLeadingSpace, reader.FieldsPerRecord = delimiter, delimiter != '\t', -1
	return reader
}

// isComment reports whether line, which starts a row, is a comment. A row whose group is a
// spreadsheet's error value also starts with a number sign, and so may any other column.
func (h csvHeader) isComment(line string) bool {
	text, hasNumberSign := strings.CutPrefix(line, "#")
	return hasNumberSign && h.columns[0] == "group" && (strings.HasPrefix(text, " ") || !strings.ContainsRune(text, h.delimiter))
}

// normalizeRows empties the comments and ends each row with LF. A line break in a quoted field belongs to its value.
func (h csvHeader) normalizeRows() string {
	var normalized strings.Builder
	for text, isQuoted := h.rows, false; text != ""; {
		line, rest := cutLine(text)
		if isQuoted || !h.isComment(line) {
			normalized.WriteString(line)
			isQuoted = isQuoted != (strings.Count(line, `"`)%2 == 1)
		}
		lineBreak := "\n"
		if isQuoted {
			// csv.Reader removes one CR before each LF.
			lineBreak = strings.Replace(text[len(line):len(text)-len(rest)], "\n", "\r\n", 1)
		}
		normalized.WriteString(lineBreak)
		text = rest
	}
	return normalized.String()
}

func (m *manifest) parseCSV(header csvHeader) error {
	for index, column := range header.columns {
		if !slices.Contains(manifestColumns, column) && column != "" {
			m.ignoredColumns = append(m.ignoredColumns, column)
		} else if slices.Index(header.columns, column) < index && column != "" {
			return fmt.Errorf("%sthe header has the column %s twice", m.formatOrigin(header.lineNumber), column)
		}
	}
	text := header.normalizeRows()
	reader, lines := newCSVReader(text, header.delimiter), strings.Split(text, "\n")
	var errs []error
	for row := map[string]string{}; ; clear(row) {
		fields, err := reader.Read()
		if syntaxError, isSyntaxError := errors.AsType[*csv.ParseError](err); isSyntaxError {
			errs = append(errs, fmt.Errorf("%s%w", m.formatOrigin(header.lineNumber+syntaxError.StartLine), syntaxError.Err))
			continue
		} else if err != nil {
			return joinFirstErrors(errs) // A string has no error other than its end.
		}
		for index, field := range fields {
			if line, column := reader.FieldPos(index); !strings.HasPrefix(lines[line-1][min(column-1, len(lines[line-1])):], `"`) {
				fields[index] = strings.TrimSpace(field)
			}
			if index < len(header.columns) {
				row[header.columns[index]] = fields[index]
			}
		}
		if line, _ := reader.FieldPos(0); cmp.Or(fields...) != "" {
			errs = m.addEntry(errs, header.lineNumber+line, func(entry *importEntry) error {
				if len(fields) > len(header.columns) && cmp.Or(fields[len(header.columns):]...) != "" {
					return fmt.Errorf("the row has %d fields and the header %d; put a field that contains %q in double quotes", len(fields), len(header.columns), header.delimiter)
				}
				return m.parseRow(entry, row)
			})
		}
	}
}

func (m *manifest) parseRow(entry *importEntry, row map[string]string) error {
	if row["path"] == "" {
		return errors.New("the path is empty")
	}
	m.setPath(entry, row["path"])
	entry.relativePath = cmp.Or(row["relative_path"], entry.relativePath)
	if entry.id = row["id"]; row["directory"] != "" {
		entry.directory = m.resolvePath(row["directory"])
		if !isBelowDirectory(entry.path, entry.directory) {
			return fmt.Errorf("the path %.140q is not below the directory %.140q", row["path"], row["directory"])
		}
	}
	if m.jobID = cmp.Or(m.jobID, row["job_id"]); row["job_id"] != "" && row["job_id"] != m.jobID {
		return fmt.Errorf("job_id %.140q differs from the %.140q of an earlier row", row["job_id"], m.jobID)
	}
	if text := row["sha256"]; text != "" {
		var err error
		if entry.sha256, err = hex.DecodeString(text); err != nil || len(entry.sha256) != sha256.Size {
			return fmt.Errorf("invalid sha256 %.140q: expected %d hexadecimal digits", text, 2*sha256.Size)
		}
	}
	for text := range strings.FieldsSeq(row["saved_offsets"]) {
		var offsets client.OffsetRange
		if _, err := fmt.Sscanf(text, offsetRangeFormat, &offsets.First, &offsets.Last); err != nil {
			return fmt.Errorf("invalid saved_offsets %.140q: expected ranges such as 0..4", text)
		}
		entry.savedOffsets = append(entry.savedOffsets, offsets)
	}
	for column, value := range map[string]*bool{"correction": &entry.isCorrection, "include_hidden": &entry.includesHidden} {
		var err error
		if *value, err = strconv.ParseBool(cmp.Or(row[column], "false")); err != nil {
			return fmt.Errorf("invalid %s %.140q: expected true or false", column, row[column])
		}
	}
	return cmp.Or(entry.setGroup(row["group"]), api.ValidateJobID(m.jobID), parseColumn(row, "default_epoch", &entry.defaultEpoch),
		parseColumn(row, "size", &entry.sizeBytes), parseColumn(row, "epoch", &entry.epoch), parseColumn(row, "copy", &entry.copyIndex))
}

// isBelowDirectory accepts each object of a prefix, because ".." has no meaning in a key.
func isBelowDirectory(path, directory string) bool {
	name, err := filepath.Rel(directory, path)
	return err == nil && filepath.IsLocal(name) || s3source.IsURL(directory) && strings.HasPrefix(path, strings.TrimSuffix(directory, "/")+"/")
}

// parseColumn leaves value unchanged if the field is empty.
func parseColumn[T int64 | uint64 | uint32](row map[string]string, column string, value **T) error {
	if row[column] == "" {
		return nil
	}
	// A data frame writes the integers of a column with gaps as 12.0.
	number, err := strconv.ParseUint(strings.TrimSuffix(row[column], ".0"), 10, 64)
	if *value = new(T(number)); err != nil || **value < 0 || uint64(**value) != number {
		return fmt.Errorf("invalid %s %.140q: expected a decimal number without a unit or separators", column, row[column])
	}
	return nil
}

// writeRemainingManifest lists the files that failed, or all if results is nil, with everything that identifies them in the full list.
func writeRemainingManifest(path, jobID string, files []importFile, results []client.ImportResult) error {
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
	savedOffsets, hasSavedWithoutSHA256 := map[string][]client.OffsetRange{}, map[string]bool{}
	hasSkippedAmbiguous, hasListingError := map[string]bool{}, map[string]bool{}
	for index, result := range results {
		group := files[index].group
		hasSkippedAmbiguous[group] = hasSkippedAmbiguous[group] || (result.Err == nil && result.IsAmbiguous)
		hasListingError[group] = hasListingError[group] || files[index].err != nil
		if result.Err == nil && files[index].sha256 == nil {
			hasSavedWithoutSHA256[group] = true
		}
		switch ranges := savedOffsets[group]; {
		case result.Err != nil:
		case len(ranges) > 0 && ranges[len(ranges)-1].Last+1 == result.Offset:
			ranges[len(ranges)-1].Last++
		default:
			savedOffsets[group] = append(ranges, client.OffsetRange{First: result.Offset, Last: result.Offset})
		}
	}
	return localfile.WriteDurably(path, func(output io.Writer) error {
		writer := bufio.NewWriter(output)
		fmt.Fprint(writer, remainingHeader)
		for index, file := range files {
			var result client.ImportResult
			if results != nil {
				result = results[index]
			}
			// Files with a SHA-256 are numbered among themselves without being read.
			hasUncertainCopy := result.Copy != nil && result.Digest == nil
			if file.sha256 != nil {
				hasUncertainCopy = result.Copy != nil && (hasSavedWithoutSHA256[file.group] || file.savedOffsets != nil)
			}
			// Without a copy index, a file with an ID keeps the aliases that find the records of the saved files.
			newOffsets := savedOffsets[file.group]
			if file.id != "" && cmp.Or(result.Copy, file.copyIndex) == nil && !result.IsBlocked && !result.IsAmbiguous {
				if hasUncertainCopy = true; hasSkippedAmbiguous[file.group] {
					newOffsets = nil // The record that an ambiguous file got may be this file's.
				}
			}
			// The record of an ambiguous file may be that of a file that could not be listed.
			if file.id == "" && result.Err != nil && result.IsAmbiguous && hasListingError[file.group] &&
				!slices.ContainsFunc(newOffsets, func(saved client.OffsetRange) bool {
					return saved.First <= result.Offset && result.Offset <= saved.Last
				}) {
				hasUncertainCopy = true
			}
			if results == nil || result.Err != nil {
				fmt.Fprintf(writer, "%s,%s,%s,%x,%s,%s,%s,%s,%s,%s,%t,%s,%s,%t\n", file.group, formatPath(file.path), formatOptional(file.sizeBytes), file.sha256,
					quoteField(file.id), quoteField(jobID), formatOptional(file.epoch), formatPath(file.directory), formatOptional(cmp.Or(result.Copy, file.copyIndex)),
					formatOptional(file.defaultEpoch), file.isCorrection && !result.HasRecord, quoteField(file.relativePath),
					formatSavedOffsets(file, hasUncertainCopy, newOffsets), file.includesHidden)
			}
		}
		return writer.Flush()
	})
}

// formatSavedOffsets adds the group's newOffsets if the file could not be listed, or its copy may be that of a saved file.
// The other files below a directory have their copy instead.
func formatSavedOffsets(file importFile, hasUncertainCopy bool, newOffsets []client.OffsetRange) string {
	if file.err == nil && !hasUncertainCopy {
		if newOffsets = nil; file.directory != "" {
			return ""
		}
	}
	var texts []string
	for _, offsets := range slices.Concat(file.savedOffsets, newOffsets) {
		texts = append(texts, fmt.Sprintf(offsetRangeFormat, offsets.First, offsets.Last))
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
