package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"

	"github.com/google/renameio/v2"
	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/access"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const revocationFormatVersion = 1

// getChecksumPath returns the file with the CRC32C of the list's. Earlier releases do not update it.
func (f revocationFile) getChecksumPath() string { return string(f) + ".crc" }

func formatChecksum(content []byte) []byte {
	return fmt.Appendf(nil, "%08x", block.ComputeCRC(content))
}

// isDamaged reports whether content differs from a checksum that was written after it.
func (f revocationFile) isDamaged(content []byte) bool {
	expected, err := os.ReadFile(f.getChecksumPath())
	listInfo, listError := os.Stat(string(f))
	checksumInfo, checksumError := os.Stat(f.getChecksumPath())
	return errors.Join(err, listError, checksumError) == nil && !listInfo.ModTime().After(checksumInfo.ModTime()) &&
		!bytes.Equal(expected, formatChecksum(content))
}

// revocationFile is the path of a block server's saved copy of the list, which outlives the loss of the catalog.
// Only the catalog and a restore read it. It never admits a user, because an old disk has an old list.
type revocationFile string

// revocationFileOpener waits for the one call of openRevocationFile.
type revocationFileOpener func() revocationFile

// newRevocationFileOpener accesses no disk, so that a stalled one does not delay the server's start.
func newRevocationFileOpener(ctx context.Context, directories []string) revocationFileOpener {
	return sync.OnceValue(func() revocationFile { return openRevocationFile(ctx, directories) })
}

func (open revocationFileOpener) loadList(ctx context.Context, _ *protocol.Empty) (*protocol.RevocationList, error) {
	return open().LoadList(ctx, nil)
}

// openRevocationFile returns the file in the last of directories. It adds the lists of stores that were last before.
func openRevocationFile(ctx context.Context, directories []string) revocationFile {
	const name = "REVOCATIONS"
	lastIndex := len(directories) - 1
	file := revocationFile(filepath.Join(directories[lastIndex], name))
	if _, err := file.LoadList(ctx, nil); err != nil {
		// An outdated list must not replace a damaged one, which a restore reports.
		return file
	}
	for _, directory := range directories[:lastIndex] {
		list, err := revocationFile(filepath.Join(directory, name)).LoadList(ctx, nil)
		if err == nil && proto.Size(list) > 0 {
			err = file.saveList(ctx, list)
		}
		if err != nil {
			slog.Warn("copy revoked credentials", "source_directory", directory, "path", file, "error", err)
		}
	}
	return file
}

// RunSaver saves each new list of filter until ctx ends.
// It is a task of its own, so that a stalled disk delays no revocation.
func (f revocationFile) RunSaver(ctx context.Context, filter *revocationFilter) {
	// The saver of another file may have taken the notification of the current list.
	if list := filter.list.Load(); list != nil && list.ComputeFingerprint() != 0 {
		filter.changed.Notify()
	}
	for ctx.Err() == nil && sched.System.Wait(ctx, filter.changed, sched.NoTimeout) {
		if err := f.saveList(ctx, filter.list.Load()); err != nil {
			slog.Warn("save revoked credentials", "path", f, "error", err)
			_ = sched.Sleep(ctx, sched.System, pollInterval) // It fails only when ctx ends.
			filter.changed.Notify()
		}
	}
}

// saveList adds list to the saved one, because a catalog that was restored without this server lacks some of that.
func (f revocationFile) saveList(ctx context.Context, list *protocol.RevocationList) error {
	saved, err := f.LoadList(ctx, nil)
	if _, isUnreadable := errors.AsType[*fs.PathError](err); isUnreadable {
		return err
	} else if err != nil {
		saved = nil
	}
	list = access.MergeRevocations(access.OmitRestoreRevocations(saved), access.OmitRestoreRevocations(list))
	content, err := proto.MarshalOptions{}.MarshalAppend([]byte{revocationFormatVersion}, list)
	if err != nil {
		return err
	}
	option := renameio.WithTempDir(filepath.Dir(string(f)))
	if err := renameio.WriteFile(string(f), content, 0o600, option); err != nil {
		return err
	}
	return renameio.WriteFile(f.getChecksumPath(), formatChecksum(content), 0o600, option)
}

// LoadList answers protocol.GetSavedRevocations.
func (f revocationFile) LoadList(context.Context, *protocol.Empty) (*protocol.RevocationList, error) {
	list := &protocol.RevocationList{}
	switch content, err := os.ReadFile(string(f)); {
	case errors.Is(err, fs.ErrNotExist):
		return list, nil
	case err != nil:
		return nil, err
	case len(content) == 0 || content[0] != revocationFormatVersion:
		return nil, errcode.UnsupportedVersion.Errorf("revocation file %s does not have format version %d",
			f, revocationFormatVersion)
	case f.isDamaged(content):
		return nil, errcode.Corrupt.Errorf("revocation file %s does not match its checksum", f)
	default:
		return list, proto.Unmarshal(content[1:], list)
	}
}
