package backup

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"io"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// A backup file is fileMagic, formatVersion, a length-prefixed BackupHeader, and a state snapshot compressed with zstd.
const (
	fileMagic     = "cowstore backup\n"
	formatVersion = 1
)

// writeBackup writes the state that reader sees. It stops when ctx ends.
func (s *Service) writeBackup(ctx context.Context, output io.Writer, reader state.Reader) error {
	if _, err := output.Write(append([]byte(fileMagic), formatVersion)); err != nil {
		return err
	}
	header := &protocol.BackupHeader{
		ClusterId: s.options.ClusterID, Revision: reader.Revision(), CreatedTime: s.options.Scheduler.WallTime().UnixNano(),
	}
	if _, err := protodelim.MarshalTo(output, header); err != nil {
		return err
	}
	compressor, err := zstd.NewWriter(cancelableWriter{ctx, s.options.Scheduler, output},
		zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
	if err != nil {
		return err
	}
	return cmp.Or(state.WriteSnapshot(compressor, reader), compressor.Close())
}

type cancelableWriter struct {
	ctx       context.Context
	scheduler sched.Scheduler
	output    io.Writer
}

func (w cancelableWriter) Write(data []byte) (int, error) {
	// The wait ends a step of the leader's task, so a long backup does not count as stalled.
	if err := sched.Sleep(w.ctx, w.scheduler, 0); err != nil {
		return 0, err
	}
	return w.output.Write(data)
}

// Load replaces machine's state with a backup of the cluster, after verifying its checksum. BeginEra must follow.
func Load(machine *state.Machine, input io.Reader, clusterID string) (*protocol.BackupHeader, error) {
	buffered := bufio.NewReader(input)
	header, err := readHeader(buffered)
	if err != nil {
		return nil, err
	}
	if header.ClusterId != clusterID {
		return nil, errcode.InvalidArgument.Errorf("the backup has cluster_id=%q, expected %q", header.ClusterId, clusterID)
	}
	decompressor, err := zstd.NewReader(buffered)
	if err != nil {
		return nil, err
	}
	defer decompressor.Close()
	if err := machine.StageSnapshot(decompressor); err != nil {
		return nil, err
	}
	return header, machine.InstallSnapshot()
}

func readHeader(input *bufio.Reader) (*protocol.BackupHeader, error) {
	prefix, err := io.ReadAll(io.LimitReader(input, int64(len(fileMagic))+1))
	if err != nil {
		return nil, err
	}
	version, hasMagic := bytes.CutPrefix(prefix, []byte(fileMagic))
	if !hasMagic || len(version) == 0 {
		return nil, errcode.Corrupt.Errorf("the file starts with %q and is not a catalog backup", prefix)
	}
	if version[0] != formatVersion {
		return nil, errcode.UnsupportedVersion.Errorf(
			"catalog backup has format version %d, and this release supports version %d: upgrade cowstore",
			version[0], formatVersion)
	}
	header := &protocol.BackupHeader{}
	if err := protodelim.UnmarshalFrom(input, header); err != nil {
		return nil, errcode.Corrupt.Errorf("read the backup's header: %w", err)
	}
	return header, nil
}
