// Package localpath normalizes paths without changing the file that they name.
// Package filepath removes "LINK/..", although that is the parent of the link's target.
package localpath

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

const separator = string(filepath.Separator)

// Clean is filepath.Clean that first resolves a symbolic link before "..". It returns
// path unchanged if an element before ".." is no accessible directory, so that opening it fails.
func Clean(path string) string { return cleanPath(path, false) }

// CleanDirectory is Clean for an argument of os.MkdirAll: a missing element before ".." counts as a directory.
func CleanDirectory(path string) string { return cleanPath(path, true) }

func cleanPath(path string, allowsMissing bool) string {
	if !strings.Contains(path, "..") {
		return filepath.Clean(path)
	}
	cleaned := "."
	if filepath.IsAbs(path) {
		cleaned = separator
	}
	for element := range strings.SplitSeq(path, separator) {
		if element == ".." {
			info, err := os.Lstat(cleaned)
			isMissing := errors.Is(err, fs.ErrNotExist)
			if err == nil && info.Mode()&fs.ModeSymlink != 0 {
				cleaned, err = filepath.EvalSymlinks(cleaned)
			}
			if _, statError := os.Stat(cleaned + separator + element); (err != nil || statError != nil) && (!isMissing || !allowsMissing) {
				return path
			}
		}
		cleaned = filepath.Join(cleaned, element)
	}
	return cleaned
}

// MakeAbsolute is filepath.Abs with Clean.
func MakeAbsolute(path string) (string, error) {
	if !filepath.IsAbs(path) {
		workingDirectory, err := os.Getwd()
		if err != nil {
			return "", err
		}
		path = workingDirectory + separator + path
	}
	return Clean(path), nil
}

// ResolveDirectory returns the absolute path of directory, with the links resolved in the part that exists.
func ResolveDirectory(directory string) (string, error) {
	directory, err := MakeAbsolute(directory)
	if err != nil {
		return "", err
	}
	resolved, err := filepath.EvalSymlinks(directory)
	if parent, name := filepath.Split(strings.TrimRight(directory, separator)); errors.Is(err, fs.ErrNotExist) && name != "" {
		resolved, err = ResolveDirectory(parent)
		return filepath.Join(resolved, name), err
	}
	return resolved, err
}
