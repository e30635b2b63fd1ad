//go:build !linux

package sourceid

import "os"

// IdentifyFile follows a symbolic link, and uses only the size and the modification time. That is too little for an EntryFingerprint.
func IdentifyFile(path string) (File, error) {
	info, err := os.Stat(path)
	if err != nil {
		return File{}, err
	}
	timeUnixNs := info.ModTime().UnixNano()
	return File{Fingerprint: hashValues(0, timeUnixNs), Version: hashValues(info.Size(), timeUnixNs)}, nil
}

// IdentifyFileSystem returns the zero value.
func IdentifyFileSystem(string) FileSystem { return FileSystem{} }
