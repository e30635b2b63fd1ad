package cli

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"

	"github.com/spf13/pflag"

	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/localpath"
	"github.com/milvale/sidelog/internal/s3source"
)

// assumptionNames holds the values of the manifest column assume.
var assumptionNames = map[client.Assumption]string{client.AssumeNew: "new", client.AssumeSaved: "saved", client.AssumeSameName: "same-name"}

var correctionPattern = regexp.MustCompile(`(?s)^(.+)@(\d+)$`)

// override is the user's decision on a file that an import would refuse.
type override struct {
	assumption   client.Assumption
	isCorrection bool
	// correctsOffset is set only with isCorrection.
	correctsOffset *uint64
}

// formatCorrection returns the value of the manifest column correction.
func (o override) formatCorrection() string {
	if o.correctsOffset != nil {
		return fmt.Sprint("@", *o.correctsOffset)
	}
	return strconv.FormatBool(o.isCorrection)
}

// formatColumn returns the manifest column of o, which is either an assumption or a correction, and its value.
func (o override) formatColumn() string {
	if o.isCorrection {
		return "correction=" + o.formatCorrection()
	}
	return "assume=" + assumptionNames[o.assumption]
}

// formatFlag is formatColumn for the command line.
func (o override) formatFlag(path string) string {
	switch {
	case o.correctsOffset != nil:
		return "--correct=" + path + o.formatCorrection()
	case o.isCorrection:
		return "--correct=" + path
	}
	return "--assume-" + assumptionNames[o.assumption] + "=" + path
}

// overrideFlags holds the overrides of the command line, which replace those of a manifest.
type overrideFlags struct {
	newPaths, savedPaths, correctedPaths []string
	skipsAmbiguous                       bool
}

func (f *overrideFlags) addFlags(flags *pflag.FlagSet) {
	flags.StringArrayVar(&f.newPaths, "assume-new", nil, "the ambiguous files at or below `PATH` are other files than the saved ones; can be repeated")
	flags.StringArrayVar(&f.savedPaths, "assume-saved", nil, "the ambiguous files at or below `PATH` are the saved files with their bytes; can be repeated")
	flags.StringArrayVar(&f.correctedPaths, "correct", nil,
		"the changed files at or below `PATH` are new versions; PATH@OFFSET makes a file the next version of the one saved at OFFSET; can be repeated")
	flags.BoolVar(&f.skipsAmbiguous, "skip-ambiguous", false, "an ambiguous file is the saved file with its name and bytes")
}

// applyOverrides sets the override of each of files. Of several flags for a file, that with the longest path
// counts. It returns the first flag that names no file, or "".
func (f *overrideFlags) applyOverrides(files []importFile) (unusedFlag string, err error) {
	if len(f.newPaths)+len(f.savedPaths)+len(f.correctedPaths) == 0 {
		return "", nil
	}
	index := newPathIndex(files)
	assumptionFlags, correctionFlags := make([]pathMatch, len(files)), make([]pathMatch, len(files))
	apply := func(value override, path string) {
		flag, matches := value.formatFlag(path), index.findFiles(path)
		if len(matches) == 0 {
			unusedFlag = cmp.Or(unusedFlag, flag)
		}
		for _, match := range matches {
			file, previous := &files[match.fileIndex], &assumptionFlags[match.fileIndex]
			if match.flag, match.column = flag, value.formatColumn(); value.isCorrection {
				previous = &correctionFlags[match.fileIndex]
			}
			switch isFirst := previous.flag == ""; {
			case value.correctsOffset != nil && match.depth > 0:
				err = cmp.Or(err, fmt.Errorf("%s names a directory, expected one file", flag))
			case value.correctsOffset != nil && file.group != files[matches[0].fileIndex].group:
				err = cmp.Or(err, fmt.Errorf("%s names a file of several groups, and an offset belongs to one; use the manifest column correction", flag))
			case !isFirst && previous.depth == match.depth && previous.column != match.column:
				err = cmp.Or(err, fmt.Errorf("%s and %s contradict each other", previous.flag, flag))
			case !isFirst && previous.depth < match.depth:
			case value.isCorrection:
				*previous, file.isCorrection, file.correctsOffset = match, true, value.correctsOffset
			default:
				*previous, file.assumption = match, value.assumption
			}
		}
	}
	for _, path := range f.savedPaths {
		apply(override{assumption: client.AssumeSaved}, path)
	}
	for _, path := range f.newPaths {
		apply(override{assumption: client.AssumeNew}, path)
	}
	for _, path := range f.correctedPaths {
		value := override{isCorrection: true}
		// A file's own name may end like an offset.
		if parts := correctionPattern.FindStringSubmatch(path); parts != nil && len(index.findFiles(path)) == 0 {
			if offset, err := strconv.ParseUint(parts[2], 10, 64); err == nil {
				path, value.correctsOffset = parts[1], &offset
			}
		}
		apply(value, path)
	}
	return unusedFlag, err
}

// pathMatch is a file that is depth elements below a path. flag and column describe the override of that path.
type pathMatch struct {
	fileIndex, depth int
	flag, column     string
}

// pathIndex finds the listed files at or below a path, by any spelling.
type pathIndex struct {
	// resolvedDirectories caches localpath.ResolveDirectory.
	resolvedDirectories map[string]string
	matches             map[string][]pathMatch
}

func newPathIndex(files []importFile) *pathIndex {
	x := &pathIndex{resolvedDirectories: map[string]string{}, matches: map[string][]pathMatch{}}
	for fileIndex, file := range files {
		for _, path := range x.listSpellings(file.path) {
			for depth := 0; ; depth++ {
				x.matches[path] = append(x.matches[path], pathMatch{fileIndex: fileIndex, depth: depth})
				separatorIndex := strings.LastIndexByte(path, '/')
				if separatorIndex < 0 {
					break
				}
				path = path[:separatorIndex]
			}
		}
	}
	return x
}

// listSpellings returns the absolute path and, if it differs, that with the links of its directory resolved. Neither ends with "/".
// A last element that is a link stays, because each link is a file of its own.
func (x *pathIndex) listSpellings(path string) []string {
	absolutePath, err := localpath.MakeAbsolute(path)
	if err != nil || s3source.IsURL(path) {
		return []string{strings.TrimSuffix(path, "/")}
	}
	directory, name := filepath.Split(absolutePath)
	if _, isCached := x.resolvedDirectories[directory]; !isCached {
		x.resolvedDirectories[directory], _ = localpath.ResolveDirectory(directory) // The import reports such an error for the file.
	}
	if resolvedPath := filepath.Join(cmp.Or(x.resolvedDirectories[directory], directory), name); resolvedPath != absolutePath {
		return []string{absolutePath, resolvedPath}
	}
	return []string{strings.TrimSuffix(absolutePath, "/")}
}

// findFiles can return a file more than once. An empty path, as from an unset shell variable, names none.
func (x *pathIndex) findFiles(path string) (matches []pathMatch) {
	if path == "" {
		return nil
	}
	for _, spelling := range x.listSpellings(path) {
		matches = append(matches, x.matches[spelling]...)
	}
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		if resolvedPath, err := localpath.ResolveDirectory(path); err == nil {
			matches = append(matches, x.matches[resolvedPath]...)
		}
	}
	return matches
}
