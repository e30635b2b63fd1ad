package devtest

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// MountVolume returns the mount point of a new, sparse file system of type fileSystem, such as "xfs", on a loop device.
func MountVolume(t testing.TB, fileSystem string, mkfsArgs ...string) (mountPoint string) {
	t.Helper()
	image, mountPoint := filepath.Join(t.TempDir(), "image"), t.TempDir()
	// XFS needs 300 MiB.
	const script = `truncate -s 320M "$1" && "mkfs.$3" -q $4 "$1" && mount -o loop "$1" "$2"`
	if output, err := exec.Command("sh", "-c", script, "sh", image, mountPoint, fileSystem, strings.Join(mkfsArgs, " ")).CombinedOutput(); err != nil {
		SkipUnlessCI(t, "cannot mount an image of %s: %v: %s", fileSystem, err, output)
	}
	t.Cleanup(func() { require.NoError(t, exec.Command("umount", "--lazy", mountPoint).Run()) })
	return mountPoint
}
