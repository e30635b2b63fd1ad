package sourceid

import "golang.org/x/sys/unix"

// IdentifyFile follows a symbolic link. The version includes the change time, which no program can set back.
func IdentifyFile(path string) (File, error) {
	var stat unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BASIC_STATS|unix.STATX_BTIME, &stat); err != nil {
		return File{}, err
	}
	if stat.Mask&unix.STATX_BTIME == 0 {
		stat.Btime = stat.Mtime
	}
	return File{
		Fingerprint: hashValues(stat.Ino, getUnixNs(stat.Btime)),
		Version:     hashValues(stat.Ino, stat.Size, getUnixNs(stat.Mtime), getUnixNs(stat.Ctime)),
	}, nil
}

func getUnixNs(timestamp unix.StatxTimestamp) int64 { return timestamp.Sec*1e9 + int64(timestamp.Nsec) }
