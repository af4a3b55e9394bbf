package storetest

import (
	"bytes"
	"io"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/timbrel-animation/cowstore/internal/model/block"
)

const sectorSize = 512

// Crash returns a copy of the disk as a power loss would leave it, with no fault function. The copy has the synced
// directory entries and file content. Unless random is nil, each file also gets none, some or all of its unsynced
// sectors. Crash draws exactly one number from random, so the files on the disk do not affect later draws.
func (d *Disk) Crash(random *rand.Rand) *Disk {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	crashed := wrapMemFS(d.CrashClone(vfs.CrashCloneCfg{}))
	if random != nil {
		crashed.tearFiles(d, "/", random.Uint64())
	}
	return crashed
}

// tearFiles copies random sectors of the files under path from current.
func (d *Disk) tearFiles(current *Disk, path string, seed uint64) {
	if current.unsyncedEntries[path] {
		return
	}
	if info, err := d.Stat(path); err == nil && info.IsDir() {
		names, _ := d.List(path)
		for _, name := range names {
			d.tearFiles(current, d.PathJoin(path, name), seed)
		}
		return
	}
	written, err := ReadFile(current, path)
	content, _ := ReadFile(d, path)
	if err != nil || bytes.Equal(written, content) {
		return
	}
	random := rand.New(rand.NewPCG(seed, uint64(block.ComputeCRC([]byte(path)))))
	percent := []int{0, 50, 98, 100}[random.IntN(4)]
	for start := 0; start < len(written); start += sectorSize {
		if end := min(start+sectorSize, len(written)); random.IntN(100) < percent {
			content = append(content, make([]byte, max(end-len(content), 0))...)
			copy(content[start:], written[start:end])
		}
	}
	if err := OverwriteFile(d, path, 0, content); err != nil {
		panic(err)
	}
}

// ReadFile returns the content of a file.
func ReadFile(fileSystem vfs.FS, path string) ([]byte, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

// OverwriteFile durably writes data at offset in a file, for example to corrupt it.
func OverwriteFile(fileSystem vfs.FS, path string, offset int64, data []byte) error {
	file, err := fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer file.Close()
	if _, err := file.WriteAt(data, offset); err != nil {
		return err
	}
	return file.Sync()
}
