package identity

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/testing/devtest"
)

// mountTwoDirectories runs script, which mounts "data" and "stamps". The tmpfs mounts "disk0" and "disk1" stand for two disks.
func mountTwoDirectories(t *testing.T, script string) (dataDirectory, stampDirectory string) {
	root := t.TempDir()
	runScript := func(script string) ([]byte, error) {
		command := exec.Command("sh", "-ec", script)
		command.Dir = root
		return command.CombinedOutput()
	}
	t.Cleanup(func() { _, _ = runScript("umount --lazy stamps data disk0 disk1") }) // A skipped test lacks some mounts.
	const prelude = `mkdir data stamps disk0 disk1; mount -t tmpfs tmpfs disk0; mount -t tmpfs tmpfs disk1
		mount_image() { truncate -s 128M "$2"; "mkfs.$1" -q "$2"; mount -o loop "$2" "$3"; }
	`
	if output, err := runScript(prelude + script); err != nil {
		devtest.SkipUnlessCI(t, "cannot mount the file systems: %v: %s", err, output)
	}
	return filepath.Join(root, "data"), filepath.Join(root, "stamps")
}

func TestStampMustShareNoDeviceWithTheData(t *testing.T) {
	const sharedError = "are both stored on device"
	for name, test := range map[string]struct{ script, expectedError string }{
		"two disks":           {`mount_image ext4 disk0/image data; mount_image ext4 disk1/image stamps`, ""},
		"two disks and Btrfs": {`mount_image btrfs disk0/image data; mount_image btrfs disk1/image stamps`, ""},
		"images on one disk":  {`mount_image ext4 disk0/image0 data; mount_image ext4 disk0/image1 stamps`, sharedError},
		"image in the data":   {`mount_image ext4 disk0/image data; truncate -s 16M data/image; mkfs.ext4 -q data/image; mount -o loop data/image stamps`, sharedError},
		"two partitions": {`truncate -s 64M disk0/image; disk=$(losetup --find --show --partscan disk0/image); trap 'losetup --detach $disk' EXIT
			addpart $disk 1 2048 32768; addpart $disk 2 65536 32768
			mkfs.ext4 -q ${disk}p1; mkfs.ext4 -q ${disk}p2; mount ${disk}p1 data; mount ${disk}p2 stamps`, sharedError},
		"two subvolumes": {`mount_image btrfs disk0/image data; btrfs subvolume create data/subvolume; mount --bind data/subvolume stamps`, sharedError},
		"overlay": {`mount_image ext4 disk0/image data; mkdir data/lower data/upper data/work
			mount -t overlay -o lowerdir=data/lower,upperdir=data/upper,workdir=data/work overlay stamps`, "cannot list the block devices"},
	} {
		t.Run(name, func(t *testing.T) {
			dataDirectory, stampDirectory := mountTwoDirectories(t, test.script)
			dataID, _ := readFileID(dataDirectory)
			stampID, _ := readFileID(stampDirectory)
			require.NotEqual(t, dataID.device, stampID.device)
			if err := checkSeparateDevices(dataDirectory, stampDirectory); test.expectedError == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, test.expectedError)
			}
		})
	}
}

// The tree is that of sysfs for an encrypted logical volume on a RAID array, which needs drivers that a test machine may lack.
func TestMappedDeviceIsStoredOnTheDisksOfItsMembers(t *testing.T) {
	root := t.TempDir()
	for device, members := range map[string][]string{"dm-1": {"dm-0"}, "dm-0": {"md0"}, "md0": {"sda/sda2", "sdb"}, "sda": nil, "sdb": nil, "sdc": nil} {
		require.NoError(t, os.MkdirAll(filepath.Join(root, device, "slaves"), 0o700))
		for _, member := range members {
			require.NoError(t, os.Symlink(filepath.Join("../..", member), filepath.Join(root, device, "slaves", filepath.Base(member))))
		}
	}
	require.NoError(t, os.MkdirAll(filepath.Join(root, "sda/sda2"), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(root, "sda/sda2/partition"), []byte("2\n"), 0o600))
	disks, err := listDevicesBelow(filepath.Join(root, "dm-1"))
	require.NoError(t, err)
	require.Equal(t, []string{"sda", "sdb"}, disks)
}
