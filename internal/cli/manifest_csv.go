package cli

import (
	"cmp"
	"crypto/sha256"
	"encoding/csv"
	"encoding/hex"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/s3source"
)

// remainingHeader has every column.
const remainingHeader = "group,path,size,sha256,id,job_id,epoch,correction,assume,saved_offsets,directory,default_epoch,include_hidden\n"

var (
	// manifestColumns also has those that only earlier releases wrote to a remaining manifest, which have no effect.
	manifestColumns = append(strings.Split(strings.TrimSpace(remainingHeader), ","), "copy", "relative_path")
	columnSpellings = strings.NewReplacer("sha_256", "sha256", "size_bytes", "size")
)

// csvHeader locates the header of a CSV manifest.
type csvHeader struct {
	delimiter  rune
	lineNumber int
	columns    []string
	// rows is the text after the header.
	rows string
}

// isRemaining reports whether the header has a column that only --remaining writes.
func (h csvHeader) isRemaining() bool { return slices.Contains(h.columns, "default_epoch") }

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
	entry.path = m.resolvePath(row["path"])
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
	var err error
	if entry.includesHidden, err = strconv.ParseBool(cmp.Or(row["include_hidden"], "false")); err != nil {
		return fmt.Errorf("invalid include_hidden %.140q: expected true or false", row["include_hidden"])
	}
	return cmp.Or(entry.setGroup(row["group"]), api.ValidateJobID(m.jobID), parseColumn(row, "default_epoch", &entry.defaultEpoch),
		parseColumn(row, "size", &entry.sizeBytes), parseColumn(row, "epoch", &entry.epoch),
		entry.parseAssumption(row["assume"]), entry.parseCorrection(row["correction"]), entry.parseSavedOffsets(row["saved_offsets"]))
}

func (o *override) parseAssumption(text string) error {
	for assumption, name := range assumptionNames {
		if strings.EqualFold(text, name) {
			o.assumption = assumption
		}
	}
	if text != "" && o.assumption == client.AssumeNothing {
		return fmt.Errorf("invalid assume %.140q: expected saved, new or same-name", text)
	}
	return nil
}

// parseCorrection reads 0 and 1 as the booleans that a data frame writes, so those two offsets need their "@".
func (o *override) parseCorrection(text string) (err error) {
	number := strings.TrimSuffix(text, ".0")
	if o.isCorrection, err = strconv.ParseBool(cmp.Or(number, "false")); err == nil {
		return nil
	}
	offset, err := strconv.ParseUint(strings.TrimPrefix(number, "@"), 10, 64)
	if o.isCorrection, o.correctsOffset = true, &offset; err != nil {
		return fmt.Errorf("invalid correction %.140q: expected true, false or an offset such as @7", text)
	}
	return nil
}

func (e *importEntry) parseSavedOffsets(field string) error {
	for text := range strings.FieldsSeq(field) {
		firstText, lastText, isRange := strings.Cut(text, "..")
		if !isRange {
			lastText = firstText
		}
		first, firstError := strconv.ParseUint(firstText, 10, 63)
		last, lastError := strconv.ParseUint(lastText, 10, 63)
		if firstError != nil || lastError != nil || last < first {
			return fmt.Errorf("invalid saved_offsets %.140q: expected offsets or ascending ranges, such as 0..4 7", text)
		}
		e.savedOffsets = append(e.savedOffsets, client.OffsetRange{First: first, Last: last})
	}
	return nil
}

// isBelowDirectory accepts each object of a prefix, because ".." has no meaning in a key.
func isBelowDirectory(path, directory string) bool {
	name, err := filepath.Rel(directory, path)
	return err == nil && filepath.IsLocal(name) || s3source.IsURL(directory) && strings.HasPrefix(path, strings.TrimSuffix(directory, "/")+"/")
}

// parseColumn leaves value unchanged if the field is empty.
func parseColumn[T int64 | uint64](row map[string]string, column string, value **T) error {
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
