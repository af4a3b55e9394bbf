package backup

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"io"
	"math"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// A backup file is fileMagic, a version, a length-prefixed BackupHeader, and a state snapshot compressed with zstd.
const (
	fileMagic     = "cowstore backup\n"
	formatVersion = 1
	// In commandsVersion, length-prefixed LoggedCommands precede the snapshot in the compressed stream.
	commandsVersion = 2
)

// writeBackup writes the state that reader sees, and the commands that follow it. It stops when ctx ends.
func (s *Service) writeBackup(ctx context.Context, output io.Writer, reader state.Reader, commands [][]byte) error {
	version := byte(formatVersion)
	if len(commands) > 0 {
		version = commandsVersion
	}
	if _, err := output.Write(append([]byte(fileMagic), version)); err != nil {
		return err
	}
	header := &protocol.BackupHeader{
		ClusterId: s.options.ClusterID, Revision: reader.Revision() + uint64(len(commands)),
		CreatedTime: s.options.Scheduler.WallTime().UnixNano(),
	}
	if _, err := protodelim.MarshalTo(output, header); err != nil {
		return err
	}
	compressor, err := zstd.NewWriter(cancelableWriter{ctx, s.options.Scheduler, output},
		zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
	if err != nil {
		return err
	}
	if version == commandsVersion {
		if _, err := protodelim.MarshalTo(compressor, &protocol.LoggedCommands{Commands: commands}); err != nil {
			return err
		}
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
// It omits the commands that starts show to have been overwritten. The result has the revision that it has loaded.
func Load(
	machine *state.Machine, input io.Reader, clusterID string, starts []*protocol.TermStart,
) (*protocol.BackupHeader, error) {
	buffered := bufio.NewReader(input)
	header, version, err := readHeader(buffered)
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
	err = loadContent(machine, bufio.NewReader(decompressor), version, starts)
	header.Revision, _ = machine.GetApplied()
	return header, err
}

// dropOverwrittenCommands returns the prefix of the commands after baseIndex that starts do not contradict. It needs no
// terms: a leader appends no command until its first entry, which is empty, is committed. So overwritten commands
// begin exactly at the index of a later term's start.
func dropOverwrittenCommands(commands [][]byte, baseIndex uint64, starts []*protocol.TermStart) [][]byte {
	for _, start := range starts {
		offset := start.Index - baseIndex - 1
		if start.Index > baseIndex && offset < uint64(len(commands)) && len(commands[offset]) > 0 {
			commands = commands[:offset]
		}
	}
	return commands
}

func loadContent(machine *state.Machine, content *bufio.Reader, version byte, starts []*protocol.TermStart) error {
	logged := &protocol.LoggedCommands{}
	if version == commandsVersion {
		if err := (protodelim.UnmarshalOptions{MaxSize: math.MaxInt32}).UnmarshalFrom(content, logged); err != nil {
			return errcode.Corrupt.Errorf("read the backup's log entries: %w", err)
		}
	}
	if err := machine.StageSnapshot(content); err != nil {
		return err
	}
	// Only the checksum at the end of the compressed stream covers the commands.
	if _, err := io.Copy(io.Discard, content); err != nil {
		return errcode.Corrupt.Errorf("read the end of the backup: %w", err)
	}
	if err := machine.InstallSnapshot(); err != nil {
		return err
	}
	appliedIndex, _ := machine.GetApplied()
	if commands := dropOverwrittenCommands(logged.Commands, appliedIndex, starts); len(commands) > 0 {
		machine.Apply(appliedIndex+1, commands, nil)
	}
	// No other state remains to compare it with.
	return machine.ConfirmCopy(machine.GetCopyIndex())
}

func readHeader(input *bufio.Reader) (*protocol.BackupHeader, byte, error) {
	prefix, err := io.ReadAll(io.LimitReader(input, int64(len(fileMagic))+1))
	if err != nil {
		return nil, 0, err
	}
	version, hasMagic := bytes.CutPrefix(prefix, []byte(fileMagic))
	if !hasMagic || len(version) == 0 {
		return nil, 0, errcode.Corrupt.Errorf("the file starts with %q and is not a catalog backup", prefix)
	}
	if version[0] != formatVersion && version[0] != commandsVersion {
		return nil, 0, errcode.UnsupportedVersion.Errorf(
			"catalog backup has format version %d, and this release supports versions up to %d: upgrade cowstore",
			version[0], commandsVersion)
	}
	header := &protocol.BackupHeader{}
	if err := protodelim.UnmarshalFrom(input, header); err != nil {
		return nil, 0, errcode.Corrupt.Errorf("read the backup's header: %w", err)
	}
	return header, version[0], nil
}
