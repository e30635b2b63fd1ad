package server

import (
	"errors"
	"net/http"
	"strconv"
	"strings"
)

// byteRange is the bytes [startBytes, endBytes) of a record.
type byteRange struct{ startBytes, endBytes uint64 }

// errRangeNotSatisfiable means that the Range header selects no byte of the record.
var errRangeNotSatisfiable = errors.New("range not satisfiable")

// parseRange returns what request selects of a record with that size and entity tag. As RFC 9110
// allows, anything but a GET of one well-formed range of bytes selects the whole record.
func parseRange(request *http.Request, sizeBytes uint64, entityTag string) (selected byteRange, isPartial bool, err error) {
	whole := byteRange{0, sizeBytes}
	text, hasUnit := strings.CutPrefix(strings.ToLower(request.Header.Get("Range")), "bytes=")
	firstText, lastText, hasDash := strings.Cut(strings.TrimSpace(text), "-")
	if condition := request.Header.Get("If-Range"); !hasUnit || !hasDash || request.Method != http.MethodGet || condition != "" && condition != entityTag {
		return whole, false, nil
	}
	first, hasFirst := parseBytePosition(firstText)
	last, hasLast := parseBytePosition(lastText)
	switch {
	case hasFirst && lastText == "":
		selected = byteRange{first, sizeBytes}
	case hasFirst && hasLast && first <= last:
		selected = byteRange{first, min(min(last, sizeBytes)+1, sizeBytes)}
	case firstText == "" && hasLast && (sizeBytes > 0 || last == 0):
		selected = byteRange{sizeBytes - min(last, sizeBytes), sizeBytes}
	default:
		return whole, false, nil
	}
	if selected.startBytes >= sizeBytes {
		return byteRange{}, false, errRangeNotSatisfiable
	}
	return selected, true, nil
}

// parseBytePosition saturates at the largest uint64.
func parseBytePosition(text string) (position uint64, isValid bool) {
	position, err := strconv.ParseUint(text, 10, 64)
	return position, err == nil || errors.Is(err, strconv.ErrRange) && strings.Trim(text, "0123456789") == ""
}
