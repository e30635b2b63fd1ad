package sourceid

import "golang.org/x/sys/unix"

// IdentifyFile includes the change time in the version, because no program can set that back.
func IdentifyFile(path string) (File, error) {
	entry, err := statFile(path, unix.AT_SYMLINK_NOFOLLOW)
	target := entry
	if err == nil && entry.Mode&unix.S_IFMT == unix.S_IFLNK {
		target, err = statFile(path, 0)
	}
	if err != nil {
		return File{}, err
	}
	return makeFile(entry, target), nil
}

// makeFile takes the status of a directory entry and of its target, which differ only for a symbolic link.
func makeFile(entry, target unix.Statx_t) File {
	return File{
		Fingerprint: hashValues(target.Ino, getUnixNs(target.Btime)), EntryFingerprint: hashValues(entry.Ino, getUnixNs(entry.Btime)),
		HasHardLinks: entry.Nlink > 1, Version: hashValues(target.Ino, target.Size, getUnixNs(target.Mtime), getUnixNs(target.Ctime)),
		hasBirthTime: target.Mask&unix.STATX_BTIME != 0, hasPreciseChangeTime: target.Ctime.Nsec != 0,
	}
}

// statFile substitutes the modification time for a missing birth time.
func statFile(path string, flags int) (stat unix.Statx_t, err error) {
	err = unix.Statx(unix.AT_FDCWD, path, flags, unix.STATX_BASIC_STATS|unix.STATX_BTIME, &stat)
	if stat.Mask&unix.STATX_BTIME == 0 {
		stat.Btime = stat.Mtime
	}
	return stat, err
}

func getUnixNs(timestamp unix.StatxTimestamp) int64 { return timestamp.Sec*1e9 + int64(timestamp.Nsec) }
