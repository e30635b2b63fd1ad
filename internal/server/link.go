package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/localpath"
	"github.com/milvale/sidelog/internal/memory"
	"github.com/milvale/sidelog/internal/storage/identity"
	"github.com/milvale/sidelog/internal/storage/sidestore"
)

// maxLinkCount bounds the descriptors and the blocked threads of LinkRecord calls.
const maxLinkCount = 8

// createExportDirectory also makes ExportDirectory absolute and resolves its symbolic links.
func (c *Config) createExportDirectory() error {
	if c.ExportDirectory == "" {
		return nil
	}
	exportPath, err := localpath.ResolveDirectory(c.ExportDirectory)
	sideDirectory := cmp.Or(c.SideDirectory, identity.ReadSideDirectory(vfs.Default, c.Directory), c.Directory)
	for _, other := range [][2]string{{"--dir", c.Directory}, {"--side-dir", sideDirectory}} {
		path, pathErr := localpath.ResolveDirectory(other[1])
		if err = cmp.Or(err, pathErr); err == nil && (containsPath(exportPath, path) || containsPath(path, exportPath)) {
			err = fmt.Errorf("it overlaps %s %s, expected a separate directory on the volume of the side files", other[0], other[1])
		}
	}
	if err == nil {
		err = sidestore.CreateDirectory(vfs.Default, exportPath+"/.", 0o750) // The suffix fails for a regular file.
	}
	if err != nil {
		return fmt.Errorf("invalid --export-dir %s: %w", c.ExportDirectory, err)
	}
	c.ExportDirectory = exportPath
	return nil
}

func containsPath(directory, path string) bool {
	relativePath, err := filepath.Rel(directory, path)
	return err == nil && filepath.IsLocal(relativePath)
}

func (l *logService) LinkRecord(ctx context.Context, request *api.LinkRecordRequest) (*api.LinkRecordResponse, error) {
	if l.exportDirectory == "" {
		return nil, api.Refusedf(api.Code_CODE_INVALID_ARGUMENT, "node %s has no --export-dir", l.address)
	}
	directoryPath, marker := filepath.Split(request.MarkerPath)
	if len(request.MarkerPath) > unix.PathMax || !containsPath(l.exportDirectory, directoryPath) || !strings.HasPrefix(marker, api.LinkMarkerPrefix) {
		return nil, api.Refusedf(api.Code_CODE_INVALID_ARGUMENT, "marker_path %.300q is not below the --export-dir of node %s, or not named %s*", request.MarkerPath, l.address, api.LinkMarkerPrefix)
	}
	var payload *sidestore.Payload
	if err := getActiveCall(ctx).buildResponse(ctx, func(charge *memory.Charge) (err error) {
		payload, err = l.node.PinSideFile(ctx, request, charge)
		return err
	}); err != nil {
		return nil, err
	}
	defer payload.Unpin()
	if err := l.linkSlots.Acquire(ctx, 1); err != nil {
		return nil, api.Refusedf(api.Code_CODE_OVERLOADED, "node %s is creating %d other links: %v", l.address, maxLinkCount, err)
	}
	defer l.linkSlots.Release(1)
	directory, err := l.openLinkDirectory(directoryPath, marker)
	if err != nil {
		return nil, api.Refusedf(api.Code_CODE_INVALID_ARGUMENT, "node %s finds no marker_path %.300q below its --export-dir; is it on another machine?", l.address, request.MarkerPath)
	}
	defer directory.Close()
	if isLinkProtected(directory, marker) {
		return nil, api.Refusedf(api.Code_CODE_INVALID_ARGUMENT, "directory %.300q has the sticky bit, so the caller could neither rename nor remove a link to a file of node %s", directoryPath, l.address)
	}
	err = payload.Export(ctx, directory, marker+api.LinkSuffix)
	if checkMarker(directory, marker) != nil { // The caller has returned, and cannot remove a late link.
		_, err = unix.Unlinkat(int(directory.Fd()), marker+api.LinkSuffix, 0), errors.New("the marker was removed")
	}
	switch {
	case err == nil:
		return &api.LinkRecordResponse{}, nil
	case errors.Is(err, sidestore.ErrDamaged):
		return nil, api.Refusedf(api.Code_CODE_DAMAGED, "the copy of offset %d on %s is damaged and awaits repair", request.Offset, l.address)
	case errors.Is(err, fs.ErrExist):
		return nil, api.Refusedf(api.Code_CODE_CONFLICT, "path %.300q exists", request.MarkerPath+api.LinkSuffix)
	case errors.Is(err, unix.EXDEV):
		return nil, api.Refusedf(api.Code_CODE_INVALID_ARGUMENT, "directory %.300q is on another volume than the side files of node %s", directoryPath, l.address)
	default:
		return nil, api.Unknownf(api.Code_CODE_INTERNAL, "link into directory %.300q on node %s: %v", directoryPath, l.address, err)
	}
}

// openLinkDirectory follows no symbolic link out of the export directory, and fails unless path contains marker.
func (l *logService) openLinkDirectory(path, marker string) (*os.File, error) {
	root, err := os.OpenRoot(l.exportDirectory)
	if err != nil {
		return nil, err
	}
	defer root.Close()
	relativePath, _ := filepath.Rel(l.exportDirectory, path) // containsPath has accepted it.
	directory, err := root.OpenFile(relativePath, os.O_RDONLY|unix.O_DIRECTORY, 0)
	if err != nil {
		return nil, err
	}
	if err := checkMarker(directory, marker); err != nil {
		return nil, errors.Join(err, directory.Close())
	}
	return directory, nil
}

func checkMarker(directory *os.File, marker string) error {
	return unix.Fstatat(int(directory.Fd()), marker, &unix.Stat_t{}, unix.AT_SYMLINK_NOFOLLOW)
}

// isLinkProtected reports whether the sticky bit of directory protects this process's files from the owner of marker.
func isLinkProtected(directory *os.File, marker string) bool {
	var directoryStat, markerStat unix.Stat_t
	return unix.Fstat(int(directory.Fd()), &directoryStat) == nil && directoryStat.Mode&unix.S_ISVTX != 0 &&
		unix.Fstatat(int(directory.Fd()), marker, &markerStat, unix.AT_SYMLINK_NOFOLLOW) == nil &&
		!slices.Contains([]uint32{0, directoryStat.Uid, uint32(os.Geteuid())}, markerStat.Uid)
}
