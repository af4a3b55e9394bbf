package mount

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/atomicfile"
	"github.com/timbrel-animation/cowstore/internal/units"
)

const (
	// A spool leaves minLocalFreeSize bytes to other programs, which it checks at its first write and then once in each
	// spaceCheckInterval bytes.
	minLocalFreeSize   = 1 << 30
	spaceCheckInterval = 16 << 20
	// maxSpoolRangeCount bounds the memory of a spool at 16 MiB.
	maxSpoolRangeCount = 1 << 20

	patchScriptName = "apply.sh"
	patchDataName   = "writes"
)

var errSpoolDisabled = errors.New("the recovery directory is not set")

// spool repeats a draft's writes in an unnamed sparse file on the local disk, which gets a name if the cluster cannot
// store the draft. Reading the draft back would not suffice: its uploaded blocks may be unreachable or freed by then.
//
// A failure of the spool does not affect the save.
type spool struct {
	directory   string
	minFreeSize int64
	// The bytes below baseSize that are not in ranges are those of base.
	base     cowstore.FileInfo
	baseSize int64
	ranges   []cowstore.Range

	// file is nil before the first write, and after failure is set.
	file               *os.File
	sizeUntilNextCheck int
	failure            error
}

func newSpool(directory string, base cowstore.FileInfo) spool {
	s := spool{directory: directory, minFreeSize: minLocalFreeSize, base: base, baseSize: base.Size}
	if directory == "" {
		s.failure = errSpoolDisabled
	}
	return s
}

func (s *spool) writeAt(p []byte, offset int64) {
	if s.failure == nil {
		s.recordError(s.tryWrite(p, offset))
	}
}

func (s *spool) tryWrite(p []byte, offset int64) (err error) {
	if s.file == nil {
		if s.file, err = openUnnamedFile(s.directory); err != nil {
			return err
		}
	}
	s.sizeUntilNextCheck -= len(p)
	if s.sizeUntilNextCheck < 0 {
		s.sizeUntilNextCheck = spaceCheckInterval
		if err := s.checkFreeSpace(); err != nil {
			return err
		}
	}
	// Without a base, the file is the whole content.
	if s.baseSize > 0 {
		if err := s.addRange(offset, int64(len(p))); err != nil {
			return err
		}
	}
	_, err = s.file.WriteAt(p, offset)
	return err
}

func (s *spool) addRange(offset, length int64) error {
	switch last := len(s.ranges) - 1; {
	case last >= 0 && s.ranges[last].Offset+s.ranges[last].Length == offset:
		s.ranges[last].Length += length
	case len(s.ranges) == maxSpoolRangeCount:
		return fmt.Errorf("the file has more than %d scattered writes since its last commit", maxSpoolRangeCount)
	default:
		s.ranges = append(s.ranges, cowstore.Range{Offset: offset, Length: length})
	}
	return nil
}

// replaceBase makes the content the first size bytes of base.
func (s *spool) replaceBase(base cowstore.FileInfo, size int64) {
	s.base, s.baseSize, s.ranges = base, size, nil
}

// isUnused reports whether the spool is known to have had no write.
func (s *spool) isUnused() bool { return s.file == nil && s.failure == nil }

func openUnnamedFile(directory string) (*os.File, error) {
	return os.OpenFile(directory, os.O_WRONLY|unix.O_TMPFILE, 0o600)
}

func (s *spool) checkFreeSpace() error {
	var usage unix.Statfs_t
	if err := unix.Statfs(s.directory, &usage); err != nil || int64(usage.Bavail)*usage.Bsize >= s.minFreeSize {
		return err
	}
	return fmt.Errorf("%s has less than %s free", s.directory, units.FormatSize(s.minFreeSize))
}

func (s *spool) truncate(size int64) {
	s.baseSize = min(s.baseSize, size)
	if s.file != nil {
		s.recordError(s.file.Truncate(size))
	}
}

func (s *spool) recordError(err error) {
	s.failure = err
	if err != nil {
		s.close()
	}
}

func (s *spool) close() {
	if s.file != nil {
		// Freeing the pages of a large file would delay the application's close.
		go s.file.Close()
	}
	s.file, s.ranges = nil, nil
}

// saveCopy makes the spool durable in a new private directory. It returns the path of the whole file or, if part of the
// content is the base's, of a script that repeats the changes.
func (s *spool) saveCopy(name string, size int64) (string, error) {
	if s.failure != nil {
		return "", s.failure
	}
	directory, err := os.MkdirTemp(s.directory, "cowstore-recovered-")
	if err != nil {
		return "", err
	}
	dataPath := filepath.Join(directory, name)
	savedPath := dataPath
	if s.baseSize > 0 {
		dataPath, savedPath = filepath.Join(directory, patchDataName), filepath.Join(directory, patchScriptName)
		err = atomicfile.Save(savedPath, func(output io.Writer) error { return s.writePatchScript(output, size) })
	}
	return savedPath, errors.Join(err, s.file.Truncate(size),
		unix.Linkat(unix.AT_FDCWD, fmt.Sprintf("/proc/self/fd/%d", s.file.Fd()), unix.AT_FDCWD, dataPath,
			unix.AT_SYMLINK_FOLLOW),
		s.file.Sync(), syncDirectory(directory), syncDirectory(s.directory))
}

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	defer directory.Close()
	return directory.Sync()
}

func (s *spool) writePatchScript(output io.Writer, size int64) error {
	script := bufio.NewWriter(output)
	fmt.Fprintf(script, `# Repeats unsaved changes on FILE, which must have the content of version %d of %q.
set -e
truncate --size %d -- "${1:?usage: sh $0 FILE}"
truncate --size %d -- "$1"
while read -r offset length; do
  dd if="$(dirname -- "$0")/%s" skip="$offset" seek="$offset" count="$length" \
    bs=1M iflag=skip_bytes,count_bytes oflag=seek_bytes conv=notrunc status=none of="$1"
done <<END
`, s.base.Version, s.base.Path, s.baseSize, size, patchDataName)
	for _, written := range s.ranges {
		fmt.Fprintln(script, written.Offset, written.Length)
	}
	fmt.Fprintln(script, "END")
	return script.Flush()
}

// saveLocalCopy keeps the writes of n's draft, which the cluster could not store. It requires n's mutex.
func (fs *fileSystem) saveLocalCopy(n *node, cause error) {
	d := n.draft
	if d == nil || d.size == 0 || n.isUnlinked || d.spool.isUnused() {
		return
	}
	_, name := fs.nodes.getLocation(n)
	logger := fs.logger.With("path", fs.nodes.getPath(n), "cause", cause)
	if savedPath, err := d.spool.saveCopy(name, d.size); err != nil {
		logger.Error("unsaved writes could not be kept on the local disk", "error", err)
	} else {
		logger.Warn("saved on the local disk", "saved_as", savedPath)
	}
}

func checkRecoveryDirectory(options Options) error {
	if options.RecoveryDirectory == "" {
		return nil
	}
	mountPoint, mountError := resolveLocalPath(options.Directory)
	directory, err := resolveLocalPath(options.RecoveryDirectory)
	if err := cmp.Or(mountError, err); err != nil {
		return err
	}
	if strings.HasPrefix(directory+"/", mountPoint+"/") {
		return fmt.Errorf("%q is under the mount point", directory)
	}
	file, err := openUnnamedFile(directory)
	if err != nil {
		return err
	}
	return file.Close()
}
