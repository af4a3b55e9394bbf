package backup

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"path/filepath"
	"slices"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/audit"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// A backup file is fileMagic, a version, a length-prefixed BackupHeader, and a state snapshot compressed with zstd.
const (
	fileMagic       = "cowstore backup\n"
	snapshotVersion = 1
	// commandsVersion implies BackupHeader.HasCommands.
	commandsVersion = 2
	// In checksumVersion, which is that of feature level 3, the header describes the compressed stream, and is followed
	// by its CRC32C.
	checksumVersion = 3
)

// backupContent is the state that reader sees, and either the commands that follow it or the chain that precedes it.
type backupContent struct {
	reader   state.Reader
	commands [][]byte
	// chain ends with the file parentName.
	parentName string
	chain      []io.Reader
	// exportStart is the audit sequence at which the exports of chain end.
	exportStart uint64
	// observeStep follows each uncompressed read and write. Its error ends the backup.
	observeStep func(byteCount int) error
}

// encodeHeader returns the bytes that precede the compressed stream.
func (c backupContent) encodeHeader(header *protocol.BackupHeader) ([]byte, error) {
	version := byte(snapshotVersion)
	if state.GetLevel(c.reader) >= feature.Level3 || header.HasAuditExport {
		version, header.HasCommands = checksumVersion, len(c.commands) > 0
	} else if len(c.commands) > 0 {
		version = commandsVersion
	}
	message, err := proto.Marshal(header)
	encoded := protowire.AppendBytes(append([]byte(fileMagic), version), message)
	if version == checksumVersion {
		encoded = binary.BigEndian.AppendUint32(encoded, block.ComputeCRC(message))
	}
	return encoded, err
}

// writeBackup returns the ranges of archived audit records that it could not read.
func (s *Service) writeBackup(
	ctx context.Context, output io.Writer, content backupContent,
) (missing []*protocol.AuditRange, _ error) {
	var exportEnd uint64
	if s.options.Audit != nil {
		exportEnd = s.options.Audit.FindExportEnd(content.reader, len(content.commands) > 0)
	}
	header, err := content.encodeHeader(&protocol.BackupHeader{
		ClusterId: s.options.ClusterID, Revision: content.reader.Revision() + uint64(len(content.commands)),
		CreatedTime: s.options.Scheduler.WallTime().UnixNano(), ParentName: content.parentName,
		HasAuditExport: exportEnd > 0,
	})
	if err != nil {
		return nil, err
	}
	if _, err := output.Write(header); err != nil {
		return nil, err
	}
	compressor, err := zstd.NewWriter(output, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
	if err != nil {
		return nil, err
	}
	stream := observedStream{compressor.Write, content.observeStep}
	if exportEnd > 0 {
		missing, err = s.options.Audit.WriteExport(ctx, stream, content.exportStart, exportEnd)
	}
	for _, sequences := range missing {
		s.options.Logger.Error("the catalog backup lacks archived audit records",
			"first_sequence", sequences.First, "last_sequence", sequences.Last)
	}
	if err == nil {
		err = content.writeStream(stream)
	}
	return missing, cmp.Or(err, compressor.Close())
}

func (c backupContent) writeStream(output io.Writer) error {
	switch {
	case len(c.commands) > 0:
		if _, err := protodelim.MarshalTo(output, &protocol.LoggedCommands{Commands: c.commands}); err != nil {
			return err
		}
	case c.parentName != "":
		var chain []io.Reader
		for _, input := range c.chain {
			chain = append(chain, observedStream{input.Read, c.observeStep})
		}
		if err := state.WriteIncrement(output, c.reader, chain); err != nil {
			return err
		}
		return verifyStreams(c.chain)
	}
	return state.WriteSnapshot(output, c.reader)
}

// observedStream is a reader or a writer that calls observeStep after each transfer.
type observedStream struct {
	transfer    func([]byte) (int, error)
	observeStep func(byteCount int) error
}

func (s observedStream) Read(data []byte) (int, error) {
	byteCount, err := s.transfer(data)
	return byteCount, cmp.Or(err, s.observeStep(byteCount))
}

func (s observedStream) Write(data []byte) (int, error) { return s.Read(data) }

// Load replaces machine's state with a backup of the cluster, after verifying its checksum. BeginEra must follow. An
// incremental backup has its ancestors in directory. The archived audit records are written to archiveDirectory.
// It omits the commands that starts show to have been overwritten. The result has the revision that it has loaded.
func Load(
	machine *state.Machine, input io.Reader, directory, archiveDirectory, clusterID string,
	starts []*protocol.TermStart,
) (*protocol.BackupHeader, error) {
	buffered := bufio.NewReader(input)
	header, err := readHeader(buffered)
	if err != nil {
		return nil, err
	}
	if err := checkClusterID(header, clusterID); err != nil {
		return nil, err
	}
	ancestors, err := openChain(directory, header.ParentName, clusterID)
	defer ancestors.close()
	if err != nil {
		return nil, err
	}
	decompressor, err := zstd.NewReader(buffered)
	if err != nil {
		return nil, err
	}
	defer decompressor.Close()
	if header.HasAuditExport {
		ancestors.exports = append(ancestors.exports, decompressor)
	}
	if err := audit.ImportExports(archiveDirectory, ancestors.exports); err != nil {
		return nil, err
	}
	err = loadContent(machine, ancestors.contents, bufio.NewReader(decompressor), header.HasCommands, starts)
	header.Revision, _ = machine.GetApplied()
	return header, err
}

func checkClusterID(header *protocol.BackupHeader, clusterID string) error {
	if header.ClusterId != clusterID {
		return errcode.InvalidArgument.Errorf("the backup has cluster_id=%q, expected %q", header.ClusterId, clusterID)
	}
	return nil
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

func loadContent(
	machine *state.Machine, ancestors []io.Reader, content *bufio.Reader, hasCommands bool, starts []*protocol.TermStart,
) error {
	logged := &protocol.LoggedCommands{}
	if hasCommands {
		if err := (protodelim.UnmarshalOptions{MaxSize: math.MaxInt32}).UnmarshalFrom(content, logged); err != nil {
			return errcode.Corrupt.Errorf("read the backup's log entries: %w", err)
		}
	}
	streams := append(slices.Clone(ancestors), content)
	if err := machine.StageChain(streams); err != nil {
		return err
	}
	if err := verifyStreams(streams); err != nil {
		return err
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

// verifyStreams reads each compressed stream to its checksum, which alone covers the commands and the audit export.
func verifyStreams(streams []io.Reader) error {
	for _, stream := range streams {
		if _, err := io.Copy(io.Discard, stream); err != nil {
			return errcode.Corrupt.Errorf("read the end of the backup: %w", err)
		}
	}
	return nil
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
	if version[0] < snapshotVersion || version[0] > checksumVersion {
		return nil, errcode.UnsupportedVersion.Errorf(
			"catalog backup has format version %d, and this release supports versions up to %d: upgrade cowstore",
			version[0], checksumVersion)
	}
	header := &protocol.BackupHeader{}
	message, err := readHeaderMessage(input, version[0] == checksumVersion)
	if err := cmp.Or(err, proto.Unmarshal(message, header)); err != nil {
		return nil, errcode.Corrupt.Errorf("read the backup's header: %w", err)
	}
	if name := header.ParentName; name != "" && name != filepath.Base(name) {
		return nil, errcode.Corrupt.Errorf("the backup's header has parent_name=%q, which is not a file name", name)
	}
	header.HasCommands = header.HasCommands || version[0] == commandsVersion
	return header, nil
}

func readHeaderMessage(input *bufio.Reader, hasChecksum bool) ([]byte, error) {
	const maxSize = 1 << 16
	size, err := binary.ReadUvarint(input)
	if err != nil || size > maxSize {
		return nil, cmp.Or(err, fmt.Errorf("size=%d exceeds %d", size, maxSize))
	}
	message := make([]byte, size)
	if _, err := io.ReadFull(input, message); err != nil || !hasChecksum {
		return message, err
	}
	var checksum uint32
	if err := binary.Read(input, binary.BigEndian, &checksum); err != nil || checksum != block.ComputeCRC(message) {
		return nil, cmp.Or(err, errors.New("it does not match its checksum"))
	}
	return message, nil
}
