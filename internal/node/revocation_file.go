package node

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"github.com/google/renameio/v2"
	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/access"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const revocationFormatVersion = 1

// checksumTag precedes the CRC32C of the list. It is the protobuf field 2047, which earlier releases skip and omit.
const checksumTag = "\xfd\x7f"

func formatChecksumField(encoded []byte) []byte {
	return binary.LittleEndian.AppendUint32([]byte(checksumTag), block.ComputeCRC(encoded))
}

// revocationFile is the path of a block server's saved copy of the list, which outlives the loss of the catalog.
// Only the catalog and a restore read it. It never admits a user, because an old disk has an old list.
type revocationFile string

// RunSaver saves each new list of filter until ctx ends.
// It is a task of its own, so that a stalled disk delays no revocation.
func (f revocationFile) RunSaver(ctx context.Context, filter *revocationFilter) {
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
	encoded, err := proto.Marshal(list)
	if err != nil {
		return err
	}
	content := slices.Concat([]byte{revocationFormatVersion}, encoded, formatChecksumField(encoded))
	return renameio.WriteFile(string(f), content, 0o600, renameio.WithTempDir(filepath.Dir(string(f))))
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
	default:
		err = proto.Unmarshal(content[1:], list)
		field := list.ProtoReflect().GetUnknown()
		if err != nil || len(field) > 0 && !bytes.Equal(field, formatChecksumField(content[1:len(content)-len(field)])) {
			return nil, errcode.Corrupt.Errorf("revocation file %s is damaged", f)
		}
		list.ProtoReflect().SetUnknown(nil)
		return list, nil
	}
}
