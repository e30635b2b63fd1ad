package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/pflag"
	"github.com/zeebo/xxh3"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/s3source"
)

// importListFlags holds the flags that say which files a job has.
type importListFlags struct {
	overrideFlags
	manifestPaths []string
	jobID         string
	shard         shardValue
	// otherShardEntries holds the entries that loadEntries has left out.
	otherShardEntries []importEntry
	// savedOffsets holds, for each group, the column saved_offsets of all its rows.
	savedOffsets map[string][]client.OffsetRange
}

func (f *importListFlags) addFlags(flags *pflag.FlagSet) {
	f.overrideFlags.addFlags(flags)
	flags.StringArrayVar(&f.manifestPaths, "manifest", nil, "`FILE` with one GROUP[@EPOCH] PATH per line, or CSV with the columns group, path and optionally size, sha256 and id; - is standard input; can be repeated")
	flags.StringVar(&f.jobID, "job-id", "", "names the import, whose files then cannot change; a new value imports the same files again")
	flags.Var(&f.shard, "shard", "take only the groups of shard `I/N`, with I from 0 to N-1 or from 1 to N")
}

// loadEntries returns this shard's entries of the manifests or of the arguments GROUP PATH... It completes jobID.
func (f *importListFlags) loadEntries(args []string, report io.Writer) (entries []importEntry, err error) {
	switch {
	case len(f.manifestPaths) > 0 && len(args) == 0:
		entries, err = f.loadManifests(report)
	case len(f.manifestPaths) == 0 && len(args) >= 2:
		for _, path := range args[1:] {
			entries = append(entries, importEntry{group: args[0], path: path})
		}
		err = api.ValidateName("group", args[0])
	default:
		err = errors.New("expected either GROUP PATH..., or --manifest FILE for each manifest")
	}
	if err != nil {
		return nil, err
	}
	if f.shard.count > 0 && f.jobID == "" && len(entries) > 0 {
		return nil, errors.New("--shard needs --job-id, with the same value for all shards")
	}
	f.savedOffsets = map[string][]client.OffsetRange{}
	for _, entry := range entries {
		f.savedOffsets[entry.group] = append(f.savedOffsets[entry.group], entry.savedOffsets...)
	}
	f.otherShardEntries = slices.DeleteFunc(slices.Clone(entries), func(entry importEntry) bool { return f.shard.ownsGroup(entry.group) })
	return slices.DeleteFunc(entries, func(entry importEntry) bool { return !f.shard.ownsGroup(entry.group) }), api.ValidateJobID(f.jobID)
}

// loadManifests joins the manifests into one list. Without --job-id they must agree on job_id, because
// the files of a manifest without one would be saved again under another's.
func (f *importListFlags) loadManifests(report io.Writer) (entries []importEntry, err error) {
	var first *manifest
	for index, path := range f.manifestPaths {
		if slices.Index(f.manifestPaths, path) < index {
			continue
		}
		list, err := loadManifest(path)
		if err != nil {
			return nil, err
		}
		for _, column := range list.ignoredColumns {
			fmt.Fprintf(report, "%s: ignored the column %.140q, which is none of %s", escapeText(path), column, remainingHeader)
		}
		if len(list.entries) == 0 {
			continue
		}
		switch first = cmp.Or(first, list); {
		case f.jobID != "" && list.jobID != "" && list.jobID != f.jobID:
			return nil, fmt.Errorf("--job-id is %.140q, and the job_id of %s is %.140q", f.jobID, path, list.jobID)
		case f.jobID == "" && list.jobID != first.jobID:
			return nil, fmt.Errorf("the job_id of %s is %.140q, and that of %s is %.140q; import each by itself, or set --job-id", first.path, first.jobID, path, list.jobID)
		}
		entries = append(entries, list.entries...)
	}
	if first != nil {
		f.jobID = cmp.Or(f.jobID, first.jobID)
	}
	return entries, nil
}

// buildRequests describes files to the client, without their epochs. objects serves the URLs.
func (f *importListFlags) buildRequests(files []importFile, objects client.ObjectStore) []client.ImportFile {
	requests, hasRequest := make([]client.ImportFile, len(files)), map[string]bool{}
	for index, file := range files {
		request := &requests[index]
		*request = client.ImportFile{
			GroupName: file.group, Path: file.path, Directory: file.directory, ID: file.id, ExpectedSizeBytes: file.sizeBytes, SHA256: file.sha256,
			Assumption: file.assumption, IsCorrection: file.isCorrection, CorrectsOffset: file.correctsOffset, Err: file.err,
		}
		if !hasRequest[file.group] {
			hasRequest[file.group], request.SavedOffsets = true, f.savedOffsets[file.group]
		}
		if s3source.IsURL(file.path) {
			request.Store = objects
		}
	}
	return requests
}

// shardValue is a flag of the form I/N. The zero value owns every group.
type shardValue struct{ index, count uint64 }

// ownsGroup depends on the name alone, so hosts agree whatever their manifests list. It must never
// change, because they may run different releases. Shard N is shard 0, so both ways to count cover all groups.
func (v *shardValue) ownsGroup(name string) bool {
	return v.count == 0 || xxh3.HashString(name)%v.count == v.index%v.count
}

func (v *shardValue) Set(text string) error {
	indexText, countText, _ := strings.Cut(text, "/")
	index, indexError := strconv.ParseUint(indexText, 10, 32)
	count, countError := strconv.ParseUint(countText, 10, 32)
	if indexError != nil || countError != nil || count == 0 || index > count {
		return errors.New("expected I/N such as 0/3, with N at least 1 and I at most N")
	}
	*v = shardValue{index, count}
	return nil
}

func (v *shardValue) String() string {
	if v.count == 0 {
		return ""
	}
	return fmt.Sprintf("%d/%d", v.index, v.count)
}

func (*shardValue) Type() string { return "shard" }
