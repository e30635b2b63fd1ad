package sidestore

import (
	"cmp"
	"strconv"
	"strings"

	"github.com/milvale/sidelog/internal/pb"
)

const (
	// DirectoryName is the subdirectory of the data directory that holds all side files.
	DirectoryName = "side"
	// StagedSuffix ends the name of a file that no log entry references.
	StagedSuffix = ".staged"

	payloadSuffix = ".payload"
)

// FileName names the side file of one log entry.
type FileName struct{ GroupID, Index, Term uint64 }

// String returns g<group>-i<index>-t<term>.payload.
func (n FileName) String() string {
	return "g" + strconv.FormatUint(n.GroupID, 10) + "-i" + strconv.FormatUint(n.Index, 10) +
		"-t" + strconv.FormatUint(n.Term, 10) + payloadSuffix
}

// Compare orders names by group, index and term.
func (n FileName) Compare(other FileName) int {
	return cmp.Or(cmp.Compare(n.GroupID, other.GroupID), cmp.Compare(n.Index, other.Index), cmp.Compare(n.Term, other.Term))
}

// ParseFileName is the inverse of FileName.String. It accepts no other spelling.
func ParseFileName(text string) (FileName, bool) {
	group, rest, _ := strings.Cut(strings.TrimPrefix(text, "g"), "-i")
	index, term, _ := strings.Cut(strings.TrimSuffix(rest, payloadSuffix), "-t")
	// A field that does not parse fails the comparison below.
	var name FileName
	name.GroupID, _ = strconv.ParseUint(group, 10, 64)
	name.Index, _ = strconv.ParseUint(index, 10, 64)
	name.Term, _ = strconv.ParseUint(term, 10, 64)
	if name.String() != text {
		return FileName{}, false
	}
	return name, true
}

// Reference is the main store's record of one side file.
type Reference struct {
	Name        FileName
	PayloadInfo *pb.PayloadInfo
}
