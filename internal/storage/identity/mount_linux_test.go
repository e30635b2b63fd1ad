package identity

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/testing/devcluster/devtest"
)

func TestMountIDChangesOnlyWithTheMountOfTheFileSystem(t *testing.T) {
	root := t.TempDir()
	image, volume, bound := filepath.Join(root, "image"), filepath.Join(root, "volume"), filepath.Join(root, "bound")
	run := func(script string) error {
		command := exec.Command("sh", "-ec", script)
		command.Env, command.Stderr = append(os.Environ(), "IMAGE="+image, "VOLUME="+volume, "BOUND="+bound), t.Output()
		return command.Run()
	}
	if err := run(`mkdir $VOLUME $BOUND; truncate -s 16M $IMAGE; mkfs.ext4 -q $IMAGE; mount -o loop $IMAGE $VOLUME`); err != nil {
		devtest.SkipUnlessCI(t, "cannot mount an ext4 image: %v", err)
	}
	t.Cleanup(func() { require.NoError(t, run(`umount $VOLUME`)) })
	mountID := readMountID(volume)
	require.NotEmpty(t, mountID)

	require.NoError(t, run(`mount --bind $VOLUME $BOUND`))
	boundID := readMountID(bound)
	require.NoError(t, run(`umount $BOUND`))
	require.Equal(t, mountID, boundID, "a container binds the volume at each start")

	require.NoError(t, run(`cp $IMAGE $IMAGE.copy; umount $VOLUME; mount -o loop $IMAGE.copy $VOLUME`))
	require.NotEqual(t, mountID, readMountID(volume))
}
