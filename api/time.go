package api

import (
	"errors"
	"strconv"
	"time"
)

// ParseTime parses the start of a read: an RFC 3339 time, or milliseconds since the Unix epoch.
func ParseTime(text string) (time.Time, error) {
	// 56 bits keep the result within the range of time.Time.UnixMilli.
	if unixMs, err := strconv.ParseInt(text, 10, 56); err == nil {
		return time.UnixMilli(unixMs), nil
	}
	parsed, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return time.Time{}, errors.New("expected an RFC 3339 time such as 2027-01-31T12:00:00Z, or Unix milliseconds")
	}
	return parsed, nil
}
