package spool

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/timbrel-animation/cowstore/internal/base/atomicfile"
)

// The files of a local copy that holds only the changes to a version.
const (
	patchScriptName = "apply.sh"
	patchDataName   = "writes"
)

// KeepCopy turns the spool into a local copy of the file name, and logs where that is. If isUploadDue, the journal
// remains, so that the next mount uploads the copy.
func (s *Spool) KeepCopy(name string, isUploadDue bool, logger *slog.Logger) {
	savedPath, err := s.saveCopy(name)
	if logLocalCopy(logger, savedPath, err); err == nil && isUploadDue {
		s.closeFiles()
	}
}

func logLocalCopy(logger *slog.Logger, savedPath string, err error) {
	if err != nil {
		logger.Error("unsaved writes could not be kept on the local disk", "error", err)
	} else {
		logger.Warn("saved on the local disk", "saved_as", savedPath)
	}
}

// saveCopy makes the spool durable in a new private directory. It returns the path of the whole file or, if part of the
// content is the base's, of a script that repeats the changes.
func (s *Spool) saveCopy(name string) (string, error) {
	if s.failure != nil {
		return "", s.failure
	}
	content, err := readJournal(s.journal)
	if err != nil {
		return "", err
	}
	directory, err := os.MkdirTemp(s.directory.path, "cowstore-recovered-")
	if err != nil {
		return "", err
	}
	dataPath := filepath.Join(directory, name)
	savedPath := dataPath
	if content.baseSize > 0 {
		dataPath, savedPath = filepath.Join(directory, patchDataName), filepath.Join(directory, patchScriptName)
		err = atomicfile.Save(savedPath, content.writePatchScript)
	}
	return savedPath, errors.Join(err, os.Rename(content.dataPath, dataPath),
		s.addRecord(journalRecord{DataPath: dataPath}), s.data.Sync(),
		atomicfile.SyncDirectory(os.Open, directory), atomicfile.SyncDirectory(os.Open, s.directory.path))
}

// The patch script runs without the cluster, so it recognizes the base by its size and modification time. It changes a
// copy and renames that, because on a mount each command would otherwise commit a partly changed version.
const (
	patchScriptPrologue = `# Repeats unsaved changes on FILE, which must have the content of version %[1]d of %[2]q.
set -e
file=$(realpath -e -- "${1:?usage: sh $0 FILE [--force]}")
if [ "$2" != --force ] && [ "$(stat -c %%s "$file") $(date -r "$file" +%%s.%%N)" != "%[3]d %[4]d.%09[5]d" ]; then
  echo "FILE differs from version %[1]d in size or modification time, and was not changed." >&2
  echo "Use a copy from 'cowstore get --version %[1]d', or add --force if the content is that version's." >&2
  exit 1
fi
copy=$(mktemp "${file%%/*}/.cowstore-XXXXXXXX.partial")
trap 'rm -f "$copy"' EXIT
cp -a "$file" "$copy"
chmod u+w "$copy"
truncate --size %[6]d "$copy"
truncate --size %[7]d "$copy"
while read -r offset length; do
  dd if="$(dirname -- "$0")/%[8]s" skip="$offset" seek="$offset" count="$length" \
    bs=1M iflag=skip_bytes,count_bytes oflag=seek_bytes conv=notrunc status=none of="$copy"
done <<END
`
	patchScriptEpilogue = `END
chmod --reference="$file" "$copy"
sync "$copy"
mv -f "$copy" "$file"
`
)

func (c *spoolContent) writePatchScript(output io.Writer) error {
	script := bufio.NewWriter(output)
	fmt.Fprintf(script, patchScriptPrologue, c.Base.Version, c.Base.Path,
		c.Base.Size, c.Base.ModifiedTime.Unix(), c.Base.ModifiedTime.Nanosecond(), c.baseSize, c.size, patchDataName)
	for _, written := range c.ranges {
		fmt.Fprintln(script, written.Offset, written.Length)
	}
	fmt.Fprint(script, patchScriptEpilogue)
	return script.Flush()
}
