package degradation

import (
	"fmt"
	"strings"
)

// Cause classifies the evidence against a node. It starts each Status.Reason.
type Cause string

// The causes.
const (
	CauseDelay    Cause = "delay"
	CauseFlapping Cause = "flapping"
	CauseLink     Cause = "slow-link"
	CauseUploads  Cause = "slow-uploads"
	CauseDisk     Cause = "slow-disk"
	CauseFull     Cause = "full-disk"
	CauseWrites   Cause = "failed-writes"
)

// ListCauses returns every Cause.
func ListCauses() []Cause {
	return []Cause{CauseDelay, CauseFlapping, CauseLink, CauseUploads, CauseDisk, CauseFull, CauseWrites}
}

// FormatReason returns a Status.Reason.
func (c Cause) FormatReason(format string, arguments ...any) string {
	return string(c) + ": " + fmt.Sprintf(format, arguments...)
}

// GetCause returns the cause of a Status.Reason.
func GetCause(reason string) Cause {
	cause, _, _ := strings.Cut(reason, ":")
	return Cause(cause)
}
