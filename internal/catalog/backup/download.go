package backup

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"
	"iter"
	"sync/atomic"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/buffer"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	downloadChunkSize   = 1 << 20
	downloadIdleTimeout = 5 * time.Minute
)

// download is a backup that is being produced as its client reads it.
// It holds a snapshot of the state until it is closed.
type download struct {
	id, offset uint64
	// idleDeadline is a time.Duration on the scheduler's clock.
	idleDeadline atomic.Int64
	readChunk    func() ([]byte, error, bool)
	stop         func()
	// result is complete once readChunk has no more chunks.
	result protocol.ReadBackupResponse
}

// close accepts a nil d.
func (d *download) close() {
	if d != nil {
		d.stop()
	}
}

// chunkWriter yields what is written to it.
type chunkWriter func([]byte, error) bool

func (yield chunkWriter) Write(data []byte) (int, error) {
	if !yield(data, nil) {
		return 0, io.ErrClosedPipe
	}
	return len(data), nil
}

func (s *Service) startDownload(ctx context.Context, request *protocol.ReadBackupRequest) *download {
	started := &download{id: request.Download}
	started.readChunk, started.stop = iter.Pull2(func(yield func([]byte, error) bool) {
		// After its first error, a bufio.Writer writes nothing more, so yield is not called once it has returned false.
		output := bufio.NewWriterSize(chunkWriter(yield), downloadChunkSize)
		err := s.readContent(ctx, request.IsUnconfirmed, func(reader state.Reader, commands [][]byte) error {
			content := backupContent{reader: reader, commands: commands, observeStep: func(int) error { return nil }}
			// The download outlasts its first request.
			missing, err := s.writeBackup(context.WithoutCancel(ctx), output, content)
			started.result.MissingAuditRanges = missing
			return cmp.Or(err, output.Flush())
		})
		if err != nil && !errors.Is(err, io.ErrClosedPipe) {
			yield(nil, err)
		}
	})
	return started
}

// readContent includes the rest of the log in an unconfirmed backup: a restarted replica has applied only a prefix, and
// any later entry may have been acknowledged.
func (s *Service) readContent(ctx context.Context, isUnconfirmed bool, read func(state.Reader, [][]byte) error) error {
	if !isUnconfirmed || s.options.ListCommands == nil {
		return s.options.Database.Read(ctx, func(reader state.Reader) error { return read(reader, nil) })
	}
	return s.options.Database.ReadLocal(func(reader state.Reader) error {
		commands, err := s.options.ListCommands(reader.Revision())
		if err != nil {
			return err
		}
		s.options.Logger.Warn("serving an unconfirmed backup", "user", rpc.GetPeer(ctx).Name)
		return read(reader, commands)
	})
}

// takeDownload gives the caller exclusive use of the download that request starts or continues.
// A new one ends the previous.
func (s *Service) takeDownload(ctx context.Context, request *protocol.ReadBackupRequest) (*download, error) {
	if request.Offset == 0 {
		return s.startDownload(ctx, request), nil
	}
	current := s.download.Load()
	if current != nil && current.id == request.Download && s.download.CompareAndSwap(current, nil) {
		if current.offset == request.Offset {
			return current, nil
		}
		current.close()
	}
	return nil, errcode.Conflict.Errorf(
		"the backup was interrupted at offset=%d by another one or by a change of leader: run the command again",
		request.Offset)
}

func (s *Service) handleRead(
	ctx context.Context, request *protocol.ReadBackupRequest, _ []byte,
) (*protocol.ReadBackupResponse, *buffer.Buffer, error) {
	current, err := s.takeDownload(ctx, request)
	if err != nil {
		return nil, nil, err
	}
	chunk, err, hasChunk := current.readChunk()
	if err != nil || !hasChunk {
		current.close()
		return &current.result, nil, err
	}
	payload := buffer.Get(len(chunk))
	copy(payload.Bytes, chunk)
	current.offset += uint64(len(chunk))
	current.idleDeadline.Store(int64(s.options.Scheduler.Now() + downloadIdleTimeout))
	s.download.Swap(current).close()
	return nil, payload, nil
}

// ExpireDownloads ends the downloads that their clients have abandoned, and the last one when ctx ends.
func (s *Service) ExpireDownloads(ctx context.Context) {
	for sched.Sleep(ctx, s.options.Scheduler, downloadIdleTimeout/5) == nil {
		s.closeIdleDownload()
	}
	s.download.Swap(nil).close()
}

func (s *Service) closeIdleDownload() {
	current := s.download.Load()
	if current != nil && int64(s.options.Scheduler.Now()) > current.idleDeadline.Load() &&
		s.download.CompareAndSwap(current, nil) {
		current.close()
	}
}

// Client makes the requests of the backup and restore commands.
type Client struct {
	Caller rpc.Caller
	// Timeout bounds each request.
	Timeout time.Duration
}

// Download writes to output a backup that has every commit acknowledged before the call. That requires the
// leader's address. With isUnconfirmed, it instead writes whatever the replica at address has.
// It returns the ranges of archived audit records that the backup lacks.
func (c Client) Download(
	ctx context.Context, address string, isUnconfirmed bool, output io.Writer,
) ([]*protocol.AuditRange, error) {
	request := &protocol.ReadBackupRequest{Download: sched.System.Uint64(), IsUnconfirmed: isUnconfirmed}
	for {
		requestContext, cancel := context.WithTimeout(ctx, c.Timeout)
		response, chunk, err := protocol.ReadBackup.CallWithPayload(requestContext, c.Caller, address, request, nil)
		cancel()
		if err != nil || chunk == nil {
			return response.GetMissingAuditRanges(), err
		}
		byteCount, err := output.Write(chunk.Bytes)
		chunk.Release()
		if err != nil {
			return nil, err
		}
		request.Offset += uint64(byteCount)
	}
}
