package cli

import (
	"encoding/json"
	"fmt"
	"path"
	"regexp"
	"slices"
	"strings"
)

// This file interprets the names that Spark and Hadoop write beside a job's data. A name starts with the base name
// of the listed directory, which a shell's * may have made a staging directory. A directory's name ends with "/".

var (
	// markerPattern matches the base name of a success marker, a transaction marker, a checksum file or a directory's placeholder object.
	markerPattern = regexp.MustCompile(`^(_SUCCESS|_started_\d+|_committed_(vacuum)?\d+|\..+\.crc|.*_\$folder\$)$`)
	// stagingPattern matches a name through the directory in which tasks write their output until the job commits it.
	stagingPattern = regexp.MustCompile(`^((?:.*?/)??)(_temporary|\.spark-staging[^/]*|\.hive-staging[^/]*|__magic(?:_job-[^/]*)?)/`)
	// transactionPattern finds the ID of the Databricks transaction that wrote a data file.
	transactionPattern = regexp.MustCompile(`-tid-(\d+)-`)
)

// copyingSuffix ends the name of a file until `hadoop fs -put` has written all of it.
const copyingSuffix = "._COPYING_"

// checkJobOutput fails if the sorted names hold the output of a job that is running or has failed. readFile returns the content of one of names.
func checkJobOutput(names []string, readFile func(name string) ([]byte, error)) error {
	isListed := func(name string) bool {
		_, isFound := slices.BinarySearch(names, name)
		return isFound
	}
	for _, name := range names {
		directory, baseName := path.Split(name)
		staging := stagingPattern.FindStringSubmatch(name)
		transactionID, isStartMarker := strings.CutPrefix(baseName, "_started_")
		switch {
		case staging != nil && baseName != "":
			return fmt.Errorf("%q is the uncommitted output of a task", name)
		case staging != nil && !isListed(staging[1]+"_SUCCESS"):
			return fmt.Errorf("%q is a staging directory, and no _SUCCESS is beside it", staging[0])
		case strings.HasSuffix(name, copyingSuffix):
			return fmt.Errorf("%q is an incomplete copy", name)
		case isStartMarker && markerPattern.MatchString(baseName) && !isListed(directory+"_committed_"+transactionID):
			return fmt.Errorf("%q has no _committed_%s", name, transactionID)
		}
	}
	return checkTransactions(names, readFile)
}

// checkTransactions fails for a data file that a _committed_ marker of its directory hides from Spark: a failed task's, or an overwritten one.
func checkTransactions(names []string, readFile func(name string) ([]byte, error)) error {
	dataNames := map[string][]string{}
	for _, name := range names {
		if directory, baseName := path.Split(name); transactionPattern.MatchString(baseName) && !markerPattern.MatchString(baseName) {
			dataNames[directory] = append(dataNames[directory], baseName)
		}
	}
	for _, name := range names {
		directory, baseName := path.Split(name)
		transactionID, isCommitMarker := strings.CutPrefix(baseName, "_committed_")
		if !isCommitMarker || !markerPattern.MatchString(baseName) || dataNames[directory] == nil {
			continue
		}
		var commit struct{ Added, Removed []string }
		content, err := readFile(name)
		if err == nil {
			err = json.Unmarshal(content, &commit)
		}
		if err != nil {
			return fmt.Errorf("%q does not show which files are committed: %w", name, err)
		}
		slices.Sort(commit.Added)
		slices.Sort(commit.Removed)
		for _, dataName := range dataNames[directory] {
			_, isAdded := slices.BinarySearch(commit.Added, dataName)
			_, isRemoved := slices.BinarySearch(commit.Removed, dataName)
			if isRemoved || !isAdded && strings.Contains(dataName, "-tid-"+transactionID+"-") {
				return fmt.Errorf("%q is not among the committed files according to %s", directory+dataName, baseName)
			}
		}
	}
	return nil
}
