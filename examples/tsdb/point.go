package main

import (
	"bytes"
	"encoding/binary"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Keys of the local store. Points sort by series and then by time.
const (
	pointPrefix    = "d"
	pointLimit     = "e"
	progressPrefix = "p"
	sourcePrefix   = "s"
)

// point adds Value to the counter of one series at one time. Additions are not
// idempotent, so every record must be applied exactly once.
type point struct {
	Series string `json:"series"`
	Time   uint64 `json:"time"`
	Value  int64  `json:"value"`
}

func (p point) encodeKey() []byte {
	return binary.BigEndian.AppendUint64([]byte(pointPrefix+p.Series+"\x00"), p.Time)
}

func decodePoint(key, value []byte) point {
	series, timestamp, _ := bytes.Cut(key[len(pointPrefix):], []byte{0})
	return point{string(series), binary.BigEndian.Uint64(timestamp), decodeValue(value)}
}

func encodeValue(value int64) []byte { return binary.BigEndian.AppendUint64(nil, uint64(value)) }
func decodeValue(value []byte) int64 { return int64(binary.BigEndian.Uint64(value)) }

func validateSeries(series string) error {
	if series == "" || strings.ContainsAny(series, "\x00\ufeff") || !utf8.ValidString(series) {
		return fmt.Errorf("invalid series %q: expected nonempty UTF-8 without a NUL character or a byte order mark", series)
	}
	return nil
}

// readPoints parses CSV rows of the form series,time,value, after an optional byte order mark.
func readPoints(source io.Reader) ([]point, error) {
	reader := csv.NewReader(transform.NewReader(source, unicode.BOMOverride(transform.Nop)))
	reader.FieldsPerRecord = 3
	var points []point
	for {
		row, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return points, nil
		}
		if err != nil {
			return nil, err
		}
		timestamp, timeErr := strconv.ParseUint(row[1], 10, 64)
		value, valueErr := strconv.ParseInt(row[2], 10, 64)
		if err := errors.Join(validateSeries(row[0]), timeErr, valueErr); err != nil {
			return nil, fmt.Errorf("row %d: %w", len(points)+1, err)
		}
		points = append(points, point{row[0], timestamp, value})
	}
}

func (p point) formatRow() []string {
	return []string{p.Series, strconv.FormatUint(p.Time, 10), strconv.FormatInt(p.Value, 10)}
}
