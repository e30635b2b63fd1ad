package cli

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/pflag"

	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/localpath"
	"github.com/milvale/sidelog/internal/s3source"
)

const (
	// maxAdvisedPaths is how many files a printed command names singly with one flag. For more it names their directory.
	maxAdvisedPaths = 50
	// maxCommandBytes is below Linux's limit on one argument, such as that of `sh -c`.
	maxCommandBytes = 100_000
)

var plainWordPattern = regexp.MustCompile(`^[\w@%+:,./-][\w@%+=:,./-]*$`)

// listResolutions returns the overrides that resolve conflict, which may be nil. The first takes the file
// for the saved one, and the last for another file, as far as each is possible.
func listResolutions(conflict *client.ImportConflict) (resolutions []override) {
	switch {
	case conflict == nil:
		return nil
	case conflict.IsNextVersion: // AssumeSaved would skip the change.
	case conflict.AcceptsAssumeSaved:
		resolutions = []override{{assumption: client.AssumeSaved}}
	case conflict.AcceptsCorrection:
		resolutions = []override{{isCorrection: true}}
	case conflict.CorrectsOffset != nil:
		resolutions = []override{{isCorrection: true, correctsOffset: conflict.CorrectsOffset}}
	}
	if conflict.AcceptsAssumeNew {
		resolutions = append(resolutions, override{assumption: client.AssumeNew})
	}
	return resolutions
}

func listResolvingColumns(conflict *client.ImportConflict) (columns []string) {
	for _, resolution := range listResolutions(conflict) {
		columns = append(columns, resolution.formatColumn())
	}
	return columns
}

// commandLine is the running command, from which the advice is derived.
type commandLine struct {
	args  []string
	flags *pflag.FlagSet
	// hasOverrides is set if any file has an override, which a flag for its whole directory would replace.
	hasOverrides bool
	// uncheckedFiles holds the unsaved files that were not read. Each may be ambiguous too, so no advice may name a directory above it.
	uncheckedFiles *pathIndex
}

func newCommandLine(args []string, flags *pflag.FlagSet, list *importListFlags, files []importFile) commandLine {
	return commandLine{args: args, flags: flags, hasOverrides: list.skipsAmbiguous || slices.ContainsFunc(files, func(file importFile) bool { return file.override != override{} })}
}

// formatAdvice returns the commands that resolve all refusals among results at once, or "".
func (c commandLine) formatAdvice(files []importFile, results []client.ImportResult) string {
	var sameFiles, otherFiles, uncheckedFiles []importFile
	isMoved, offsetAdvice, hasNextVersion := map[string]bool{}, "", false
	for index, result := range results {
		resolutions := listResolutions(result.Conflict)
		if len(resolutions) == 0 {
			if result.Digest == nil && !result.Duplicate {
				uncheckedFiles = append(uncheckedFiles, files[index])
			}
			continue
		}
		entry := importEntry{group: files[index].group, path: files[index].path, override: resolutions[0]}
		if result.Conflict.IsByName && result.Conflict.CorrectsOffset == nil {
			offsetAdvice = "\nIf an ambiguous file is a new version of a saved one, --correct=PATH@OFFSET says of which; 'sidelog import-status --job-id=ID --list' shows the offsets."
		}
		hasNextVersion = hasNextVersion || result.Conflict.IsNextVersion
		sameFiles = append(sameFiles, importFile{importEntry: entry})
		entry.override = resolutions[len(resolutions)-1]
		otherFiles = append(otherFiles, importFile{importEntry: entry})
		isMoved[files[index].directory] = isMoved[files[index].directory] || resolutions[0].assumption == client.AssumeSaved
	}
	if len(otherFiles) == 0 {
		return ""
	}
	const columnAdvice = "Resolve the refusals in a manifest, with the column that --json prints as the overrides of each file."
	if !canUseFlags(files, sameFiles) || !canUseFlags(files, otherFiles) {
		return "A refused path is listed for several groups, which a flag cannot tell apart. " + columnAdvice + offsetAdvice
	}
	c.uncheckedFiles = newPathIndex(uncheckedFiles)
	// An empty file is never ambiguous by its bytes, and would be saved again beside the rest of its moved directory.
	for index, file := range files {
		if isMoved[file.directory] && file.directory != "" && file.listedBytes == 0 && results[index].IsBlocked {
			sameFiles = append(sameFiles, importFile{importEntry: importEntry{path: file.path, override: override{assumption: client.AssumeSaved}}})
		}
	}
	const (
		sameAdvice  = "If the refused files are the saved ones, this command skips those that are unchanged and saves the others, as new versions where one saved file fits:\n  "
		otherAdvice = "If the ambiguous files are other files than the saved ones, this command saves them, and any changed file as a new version:\n  "
	)
	sameCommand, otherCommand := c.formatCommand(sameFiles), c.formatCommand(otherFiles)
	var advice []string
	isOther := func(file importFile) bool { return file.assumption == client.AssumeNew }
	addAdvice := func(text, command string) {
		if len(command) > maxCommandBytes {
			text, command = strings.TrimSuffix(text, ":\n  "), ", but is too long for a shell. "+columnAdvice
		}
		advice = append(advice, text+command)
	}
	if hasNextVersion || slices.ContainsFunc(sameFiles, func(file importFile) bool { return !isOther(file) }) {
		addAdvice(sameAdvice, sameCommand)
	}
	if slices.ContainsFunc(otherFiles, isOther) && (len(advice) == 0 || otherCommand != sameCommand) {
		addAdvice(otherAdvice, otherCommand)
	}
	return strings.Join(advice, "\n") + offsetAdvice
}

// canUseFlags reports whether each path of refusedFiles needs the same override in all groups for which listedFiles has it.
func canUseFlags(listedFiles, refusedFiles []importFile) bool {
	listed, refused, isVisited := newPathIndex(listedFiles), newPathIndex(refusedFiles), map[string]bool{}
	for _, file := range refusedFiles {
		if isVisited[file.path] {
			continue
		}
		isVisited[file.path] = true
		hasOtherGroup := func(match pathMatch) bool { return listedFiles[match.fileIndex].group != file.group }
		hasOtherOverride := func(match pathMatch) bool { return refusedFiles[match.fileIndex].formatColumn() != file.formatColumn() }
		if file.correctsOffset != nil && slices.ContainsFunc(listed.findFiles(file.path), hasOtherGroup) || slices.ContainsFunc(refused.findFiles(file.path), hasOtherOverride) {
			return false
		}
	}
	return true
}

// formatCommand returns the command line with a flag for the override of each of files, and without the flags that those contradict.
func (c commandLine) formatCommand(files []importFile) string {
	addedFlags, overriddenFiles := c.listOverrideFlags(files)
	var keptFlags []string
	index, flags := newPathIndex(overriddenFiles), pflag.NewFlagSet("", pflag.ContinueOnError)
	flags.SetOutput(io.Discard)
	flags.AddFlagSet(c.flags)
	_ = flags.ParseAll(c.args, func(flag *pflag.Flag, value string) error { // The command has parsed them.
		isReplaced := func(match pathMatch) bool {
			return match.depth == 0 && overriddenFiles[match.fileIndex].isCorrection == (flag.Name == "correct")
		}
		path := value
		if parts := correctionPattern.FindStringSubmatch(value); parts != nil && flag.Name == "correct" {
			path = parts[1]
		}
		switch {
		case (flag.Name == "correct" || strings.HasPrefix(flag.Name, "assume-")) && slices.ContainsFunc(index.findFiles(path), isReplaced):
		case value == flag.NoOptDefVal && value != "":
			keptFlags = append(keptFlags, "--"+flag.Name)
		default:
			keptFlags = append(keptFlags, "--"+flag.Name+"="+value)
		}
		return nil
	})
	positionals, rest := flags.Args(), []string(nil)
	if dashIndex := flags.ArgsLenAtDash(); dashIndex >= 0 {
		positionals, rest = positionals[:dashIndex], append([]string{"--"}, positionals[dashIndex:]...)
	}
	words := slices.Concat(os.Args[:1], positionals, keptFlags, addedFlags, rest)
	for index, word := range words {
		words[index] = quoteForShell(word)
	}
	return strings.Join(words, " ")
}

// listOverrideFlags returns the flags that give files their overrides, and the files or directories that they name.
func (c commandLine) listOverrideFlags(files []importFile) (flags []string, namedFiles []importFile) {
	counts, directories := map[override]int{}, map[override]string{}
	for _, file := range files {
		path := file.path
		if absolutePath, err := localpath.MakeAbsolute(path); err == nil && !s3source.IsURL(path) {
			path = absolutePath
		}
		directory, _ := filepath.Split(path)
		if counts[file.override]++; counts[file.override] > 1 {
			directory = findCommonDirectory(directories[file.override], directory)
		}
		directories[file.override] = directory
	}
	// A directory's assumption also reaches the files that need the other one, so those are named singly.
	if saved, other := (override{assumption: client.AssumeSaved}), (override{assumption: client.AssumeNew}); counts[saved] > 0 {
		delete(directories, other)
	}
	maps.DeleteFunc(directories, func(value override, directory string) bool {
		return counts[value] <= maxAdvisedPaths || c.hasOverrides || len(c.uncheckedFiles.findFiles(directory)) > 0
	})
	isAdded := map[string]bool{}
	for _, file := range files {
		file.path = cmp.Or(directories[file.override], file.path)
		if flag := file.formatFlag(file.path); !isAdded[flag] {
			isAdded[flag], flags, namedFiles = true, append(flags, flag), append(namedFiles, file)
		}
	}
	return flags, namedFiles
}

// findCommonDirectory takes and returns paths that end with "/". The result is "" for a local directory and a URL.
func findCommonDirectory(first, second string) string {
	for !strings.HasPrefix(second, first) {
		first, _ = filepath.Split(first[:len(first)-1])
	}
	return first
}

// quoteForShell returns word for a POSIX shell, with only characters that escapeText keeps.
func quoteForShell(word string) string {
	switch {
	case plainWordPattern.MatchString(word):
		return word
	case escapeText(word) == word:
		return "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
	}
	var quoted strings.Builder
	for _, character := range []byte(word) {
		if character < ' ' || character > '~' || character == '\'' || character == '\\' {
			fmt.Fprintf(&quoted, `\%03o`, character)
		} else {
			quoted.WriteByte(character)
		}
	}
	return "$'" + quoted.String() + "'"
}
