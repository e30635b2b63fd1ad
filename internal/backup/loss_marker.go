package backup

import (
	"errors"
	"io/fs"
	"slices"

	"github.com/milvale/sidelog/api"
)

// A loss marker is an empty file which records that the cluster lacked the saved group of a name. The catalog loses that evidence
// when it deletes another group that has taken the ID or the name. No generation file can hold it, because a run may add no generation.
const lossMarkerSuffix = ".lost"

func formatLossMarkerName(name string) string {
	return formatDataFileName(api.ComputeDigest([]byte(name)), lossMarkerSuffix)
}

// hasLossMarker returns an error unless it knows whether the marker exists.
func (d *Directory) hasLossMarker(name string) (bool, error) {
	_, err := d.fs.Stat(d.joinPath(generationsDirectory, formatLossMarkerName(name)))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

func (d *Directory) writeLossMarker(name string) error {
	if err := d.writeFile(d.joinPath(generationsDirectory, formatLossMarkerName(name)), nil); err != nil {
		return err
	}
	return d.syncDirectory(d.joinPath(generationsDirectory))
}

// removeLossMarkers removes the markers of the names that the committed generation has saved again or left out.
// It needs no sync: a marker that returns only keeps a copy.
func (r *saveRun) removeLossMarkers() error {
	fileNames, err := r.directory.fs.List(r.directory.joinPath(generationsDirectory))
	slices.Sort(fileNames)
	for _, previous := range r.previous.GetGroups() {
		name := previous.Status.GetGroup()
		if r.copies[name] == previous {
			continue
		}
		if index, exists := slices.BinarySearch(fileNames, formatLossMarkerName(name)); exists {
			err = errors.Join(err, r.directory.fs.Remove(r.directory.joinPath(generationsDirectory, fileNames[index])))
		}
	}
	return err
}
