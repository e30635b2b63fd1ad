package backup

import (
	"archive/zip"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
)

// format2Archive is a backup that commit e5d310c made of the groups of format1.zip. Never regenerate it.
const format2Archive = "testdata/format2.zip"

var archivePaths = []string{"testdata/format1.zip", format2Archive}

// readArchive returns the files that are not empty, by path.
func readArchive(t testing.TB, path string) map[string][]byte {
	archive, err := zip.OpenReader(path)
	require.NoError(t, err)
	defer archive.Close()
	files := map[string][]byte{}
	for _, file := range archive.File {
		if file.UncompressedSize64 > 0 {
			files[file.Name], err = fs.ReadFile(archive, file.Name)
			require.NoError(t, err)
		}
	}
	return files
}

// confinedFS fails the test at the opening of a file outside root.
type confinedFS struct {
	vfs.FS
	t    testing.TB
	root string
}

func (c confinedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	assert.True(c.t, strings.HasPrefix(filepath.Clean(name), c.root+"/"), "%q is outside the backup directory", name)
	return c.FS.Open(name, options...)
}

func newMemoryDirectory(t testing.TB, files map[string][]byte) *Directory {
	d := &Directory{fs: confinedFS{vfs.NewMem(), t, "/backup"}, path: "/backup"}
	for name, content := range files {
		require.NoError(t, d.fs.MkdirAll(filepath.Dir(d.joinPath(name)), 0o700))
		require.NoError(t, d.writeFile(d.joinPath(name), slices.Clone(content)))
	}
	return d
}

// describeRestore reads the directory as a restore does, and returns all that it would send.
func describeRestore(t testing.TB, d *Directory) (string, error) {
	generation, _, err := d.selectGeneration(nil)
	if err != nil || !isComplete(generation) {
		return "", errors.Join(err, errors.New("no generation is complete"))
	}
	var description strings.Builder
	for _, saved := range generation.Groups {
		reader, err := d.openCopy(saved, func() {})
		if err != nil {
			return "", err
		}
		defer reader.close()
		if err := reader.checkFiles(t.Context(), d.checkPayload); err != nil {
			return "", err
		}
		fmt.Fprintf(&description, "%v %x\n", reader.saved.Status, reader.computeRestoreID())
		require.NoError(t, reader.visitKeys(func(keys []*api.SavedKey) error {
			_, err := fmt.Fprintln(&description, keys)
			return err
		}))
		require.NoError(t, reader.visitRecords(0, func(record *api.Record) (err error) {
			data := record.Data
			if record.Sideloaded {
				data, err = d.readFile(getPayloadPath(reader.dataPath, record))
			}
			fmt.Fprintf(&description, "%v %x\n", record, api.ComputeDigest(data))
			return err
		}))
	}
	return description.String(), nil
}

// checkDamageIsDetected changes one byte of a file by mask, or cuts the file there if mask is 0.
func checkDamageIsDetected(t testing.TB, d *Directory, name string, content []byte, position int, mask byte) {
	damaged := slices.Clone(content)
	if damaged[position] ^= mask; mask == 0 {
		damaged = damaged[:position]
	}
	require.NoError(t, d.writeFile(d.joinPath(name), damaged))
	_, err := describeRestore(t, d)
	require.Error(t, err, "byte %d of %s with mask %#x", position, name, mask)
	require.NoError(t, d.writeFile(d.joinPath(name), slices.Clone(content)))
}

func TestEveryDamagedByteIsDetected(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 1))
	for _, path := range archivePaths {
		files := readArchive(t, path)
		d := newMemoryDirectory(t, files)
		for _, name := range slices.Sorted(maps.Keys(files)) {
			// Payloads are sampled.
			for position := 0; position < len(files[name]); position += 1 + len(files[name])/payloadBytes*random.IntN(payloadBytes/8) {
				checkDamageIsDetected(t, d, name, files[name], position, byte(1<<random.IntN(9)&0xff))
			}
		}
		description, err := describeRestore(t, d)
		require.NoError(t, err)
		require.Contains(t, description, "three")
	}
}

func FuzzDamagedFile(f *testing.F) {
	archives := []map[string][]byte{readArchive(f, archivePaths[0]), readArchive(f, archivePaths[1])}
	for fileIndex := range uint8(8) {
		f.Add(fileIndex, uint32(20), fileIndex)
	}
	f.Fuzz(func(t *testing.T, fileIndex uint8, position uint32, mask byte) {
		files := archives[fileIndex%2]
		name := slices.Sorted(maps.Keys(files))[int(fileIndex/2)%len(files)]
		checkDamageIsDetected(t, newMemoryDirectory(t, files), name, files[name], int(position)%len(files[name]), mask)
	})
}

// FuzzFileContent gives arbitrary content a valid checksum. Reading it must neither panic nor leave the directory.
func FuzzFileContent(f *testing.F) {
	const generationFileName, logName = "_generations/00000001.generation", "events/" + format1LogName
	format1, format2 := readArchive(f, archivePaths[0]), readArchive(f, archivePaths[1])
	suffixes := []string{generationFileName, logName, segmentSuffix, keyFileSuffix}
	for kind, suffix := range suffixes {
		for _, files := range []map[string][]byte{format1, format2} {
			for name, content := range files {
				if name == suffix {
					f.Add(uint8(kind), content[:len(content)-api.DigestBytes])
				} else if strings.HasSuffix(name, suffix) {
					f.Add(uint8(kind), content)
				}
			}
		}
	}
	// A copy without a status, and a copy of format 1 in the directory "../x".
	f.Add(uint8(0), []byte(generationFileFormatLine+"\x08\x01\x22\x02\x10\x01"))
	f.Add(uint8(0), []byte(generationFileFormatLine+"\x08\x01\x22\x08\x0a\x06\x0a\x04../x"))
	f.Fuzz(func(t *testing.T, kind uint8, content []byte) {
		suffix, digest, files := suffixes[int(kind)%len(suffixes)], api.ComputeDigest(content), format2
		if suffix == logName {
			files = format1
		}
		d := newMemoryDirectory(t, files)
		if files[suffix] != nil {
			require.NoError(t, d.writeFile(d.joinPath(suffix), slices.Concat(content, digest)))
		} else {
			generation, err := d.readGeneration(1)
			require.NoError(t, err)
			saved := findCopy(generation, "events")
			if suffix == segmentSuffix {
				saved.Segments[0].Digest = digest
			} else {
				saved.KeyFiles[0] = digest
			}
			require.NoError(t, d.writeDataFile(saved.Status.GroupId, digest, suffix, slices.Clone(content)))
			require.NoError(t, d.writeGeneration(generation))
		}
		if _, err := describeRestore(t, d); err == nil {
			numbers, err := d.listGenerationNumbers()
			require.NoError(t, err)
			require.NoError(t, (&verifier{Directory: d}).verifyGeneration(t.Context(), numbers[0]))
		}
	})
}

func TestFormat2(t *testing.T) {
	runCases(t, map[string]func(fixture){
		"restore": func(f fixture) {
			f.extractArchive(format2Archive)
			result := f.restoreGroups(RestoreOptions{})
			require.Len(f, result.Groups, 2)
			require.Contains(f, result.Warnings[0], "has no revocations and no default retention")
			f.requireFormat1Events("events")
			appended, err := f.openGroup("events").Append(f.Context(), []byte("last"), client.WithKey("small"), client.WithMetadata([]byte("m")))
			require.NoError(f, err)
			require.True(f, appended.Duplicate)
		},
		"a damaged file creates no group": func(f fixture) {
			f.extractArchive(format2Archive)
			for name, content := range readArchive(f, format2Archive) {
				f.flipLastBit(f.joinPath(name))
				_, err := f.tryRestore(RestoreOptions{Groups: []string{"events"}, NewName: "copy"})
				require.ErrorContains(f, err, filepath.Base(name)+" is damaged")
				require.NoError(f, os.WriteFile(f.joinPath(name), content, 0o600))
			}
			_, err := f.client.OpenGroup(f.Context(), "copy")
			require.Equal(f, api.Code_CODE_GROUP_NOT_FOUND, api.GetCode(err))
		},
	})
}
