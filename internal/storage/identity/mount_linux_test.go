package identity

import (
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/testing/devtest"
)

func TestMountIDChangesOnlyWithTheMountOfTheFileSystem(t *testing.T) {
	for _, fileSystem := range []string{"ext4", "xfs", "btrfs"} {
		t.Run(fileSystem, func(t *testing.T) {
			volume, bound := devtest.MountVolume(t, fileSystem), t.TempDir()
			mountID := readMountID(volume)
			require.NotEmpty(t, mountID)

			require.NoError(t, syscall.Mount(volume, bound, "", syscall.MS_BIND, ""))
			boundID := readMountID(bound)
			require.NoError(t, syscall.Unmount(bound, syscall.MNT_DETACH))
			require.Equal(t, mountID, boundID, "a container binds the volume at each start")

			// The image usually gets the same loop device. XFS refuses its UUID while another mount namespace holds the original.
			const script = `image=$(losetup -nO BACK-FILE $(findmnt -no SOURCE "$1")); sync -f "$1"; cp "$image" "$image.copy"; umount "$1"
				mount -o loop$([ "$2" != xfs ] || echo ,nouuid) "$image.copy" "$1"`
			output, err := exec.Command("sh", "-ec", script, "sh", volume, fileSystem).CombinedOutput()
			require.NoError(t, err, "%s", output)
			require.NotEqual(t, mountID, readMountID(volume))
		})
	}
}
