package index

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	checksumFileName = "CHECKSUM"
	// checksumFormat has a constant length, so that the file is overwritten in place, within one sector.
	checksumFormat = "%32s %016x %08x"
)

// manifestChecksum describes the synced prefix of a manifest. Pebble takes a damaged record for a torn end, and would
// open an earlier state of the index, in which recovery frees the blocks of the partitions that were added later.
type manifestChecksum struct {
	name   string
	length int64
	crc    uint32
}

func (c *manifestChecksum) addBytes(data []byte) {
	c.length, c.crc = c.length+int64(len(data)), crc32.Update(c.crc, crc32.IEEETable, data)
}

func (c *manifestChecksum) encode() string {
	fields := fmt.Sprintf(checksumFormat, c.name, c.length, c.crc)
	return fmt.Sprintf("%s %08x\n", fields, crc32.ChecksumIEEE([]byte(fields)))
}

func (g *guardedFS) storeChecksum(checksum manifestChecksum) error {
	file, err := g.OpenReadWrite(g.PathJoin(g.options.Directory, checksumFileName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer file.Close()
	if _, err := file.WriteAt([]byte(checksum.encode()), 0); err != nil {
		return err
	}
	return g.failOnError(file.SyncData)()
}

// verifyManifest fails if the current manifest differs from its stored checksum. A torn checksum, and that of another
// manifest, which a crash or an earlier release leaves, prove nothing.
func verifyManifest(fileSystem vfs.FS, directory string) error {
	encoded, err := readFile(fileSystem, fileSystem.PathJoin(directory, checksumFileName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	var expected manifestChecksum
	_, _ = fmt.Sscanf(string(encoded), checksumFormat, &expected.name, &expected.length, &expected.crc)
	if expected.encode() != string(encoded) {
		return nil
	}
	description, err := pebble.Peek(directory, fileSystem)
	if err != nil || fileSystem.PathBase(description.ManifestFilename) != expected.name {
		return err
	}
	content, err := readFile(fileSystem, description.ManifestFilename)
	actual := manifestChecksum{name: expected.name}
	actual.addBytes(content[:min(expected.length, int64(len(content)))])
	if err == nil && actual != expected {
		return fmt.Errorf("the first %d bytes of %s do not match their checksum", expected.length, expected.name)
	}
	return err
}

func readFile(fileSystem vfs.FS, path string) ([]byte, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}
