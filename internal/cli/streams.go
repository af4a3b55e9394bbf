package cli

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// streamBufferSize is the size of the buffer between a command and the goroutine that blocks on its pipe.
const streamBufferSize = 256 << 10

var errInputInterrupted = errors.New("the command was interrupted before its input ended; nothing was committed")

// isSpecialFile reports whether localPath is a pipe, a socket or a device, whose opens, reads and writes may block.
func isSpecialFile(localPath string) bool {
	info, err := os.Stat(localPath)
	return err == nil && !info.Mode().IsRegular() && !info.IsDir()
}

// mayHaveClosedStdin reports whether stdin is what the Go runtime opens in place of a closed descriptor.
func mayHaveClosedStdin() bool {
	flags, err := unix.FcntlInt(0, unix.F_GETFL, 0)
	return err == nil && flags&unix.O_ACCMODE == unix.O_RDWR && isSameFile(os.DevNull, "/proc/self/fd/0")
}

// openInput returns a reader of stdin or of a special file. Its blocked reads return when ctx ends. It fails instead of
// ending if the process was interrupted, because the same signal may have killed the producer.
func (a *application) openInput(ctx context.Context, local string) io.ReadCloser {
	reader, writer := io.Pipe()
	context.AfterFunc(ctx, func() { writer.CloseWithError(ctx.Err()) })
	go func() {
		err := a.copyInput(writer, local)
		if err == nil && a.isInterrupted() {
			err = errInputInterrupted
		}
		writer.CloseWithError(err)
	}()
	return reader
}

func (a *application) copyInput(destination io.Writer, local string) error {
	source := a.stdin
	if local != streamArgument {
		file, err := os.Open(local)
		if err != nil {
			return err
		}
		defer file.Close()
		source = file
	}
	return copyStream(destination, source)
}

// writeOutput passes what produce writes to consume. It returns when ctx ends, even if consume is blocked.
func writeOutput(ctx context.Context, produce func(io.Writer) error, consume func(io.Reader) error) error {
	reader, writer := io.Pipe()
	defer context.AfterFunc(ctx, func() { reader.CloseWithError(ctx.Err()) })()
	consumed := make(chan error, 1)
	go func() {
		err := consume(reader)
		reader.CloseWithError(err)
		consumed <- err
	}()
	err := cmp.Or(produce(writer), writer.Close())
	select {
	case consumerError := <-consumed:
		return cmp.Or(err, consumerError)
	case <-ctx.Done():
		return ctx.Err()
	}
}

// copyStream hides the ReadFrom and WriteTo methods of a file, which would use a smaller buffer.
func copyStream(destination io.Writer, source io.Reader) error {
	_, err := io.CopyBuffer(struct{ io.Writer }{destination}, struct{ io.Reader }{source}, make([]byte, streamBufferSize))
	return err
}
