package pb

import (
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
)

const (
	displacedInfix = ".displaced-"
	// maxDisplacedPrefixBytes leaves room for the infix and any ID in a valid group name.
	maxDisplacedPrefixBytes = 96
	// maxNumberedPrefixBytes also leaves room for the number of FormatNumberedName.
	maxNumberedPrefixBytes = 80
)

// ReplacedTombstone is the tombstone of a group that a recovery has replaced. Like that of a deleted group, math.MaxUint64,
// it covers every replica ID. Unlike it, it does not prove that the replicas on other stores may be destroyed (I13).
const ReplacedTombstone = math.MaxUint64 - 1

// GetDisplacedName returns the name of the group once it has lost its own (I11).
// It follows from the descriptor, so all nodes agree on it without consensus.
func (d *Descriptor) GetDisplacedName() string {
	if ParseDisplacedName(d.GetName()) == d.GetGroupId() {
		return d.GetName()
	}
	return fmt.Sprintf("%.*s%s", maxDisplacedPrefixBytes, d.GetName(), formatDisplacedSuffix(d.GetGroupId()))
}

// GetOriginalName returns the name without the suffix of the group's displaced name.
func (d *Descriptor) GetOriginalName() string {
	return strings.TrimSuffix(d.Name, formatDisplacedSuffix(d.GroupId))
}

// FormatNumberedName returns a further displaced name of the group, for when the first is taken.
func (d *Descriptor) FormatNumberedName(number uint64) string {
	return fmt.Sprintf("%.*s%s%s", maxNumberedPrefixBytes, d.GetOriginalName(), formatDisplacedSuffix(number), formatDisplacedSuffix(d.GroupId))
}

// ListShortenedPrefixes returns the starts of the displaced names that have lost the end of prefix.
func ListShortenedPrefixes(prefix string) (starts []string) {
	for _, keptBytes := range []int{maxNumberedPrefixBytes, maxDisplacedPrefixBytes} {
		if len(prefix) > keptBytes && !strings.HasPrefix(prefix[keptBytes:], displacedInfix) {
			starts = append(starts, prefix[:keptBytes]+displacedInfix)
		}
	}
	return starts
}

func formatDisplacedSuffix(groupID uint64) string { return fmt.Sprint(displacedInfix, groupID) }

// ParseDisplacedName returns the group ID at the end of a displaced name, or 0.
func ParseDisplacedName(name string) uint64 {
	index := strings.LastIndex(name, displacedInfix)
	if index < 0 {
		return 0
	}
	groupID, _ := strconv.ParseUint(name[index+len(displacedInfix):], 10, 64) // 0 if it is no number
	return groupID
}

var displacedSuffixPattern = regexp.MustCompile("^" + regexp.QuoteMeta(displacedInfix) + `[0-9]*(\.|$)`)

// HasNamePrefix reports whether prefix selects the group name. A displaced group gains no
// prefix that ends inside the infix, so "team." does not select "team.displaced-2".
func HasNamePrefix(name, prefix string) bool {
	if !strings.HasPrefix(name, prefix) {
		return false
	}
	start := strings.LastIndexByte(prefix, '.')
	if start < 0 || len(prefix)-start >= len(displacedInfix) || !strings.HasPrefix(name[start:], displacedInfix) {
		return true
	}
	return !displacedSuffixPattern.MatchString(name[start:])
}

// WithName returns the descriptor, or a copy of it, with that name.
func (d *Descriptor) WithName(name string) *Descriptor {
	if d.Name == name {
		return d
	}
	renamed := d.CloneVT()
	renamed.Name = name
	return renamed
}
