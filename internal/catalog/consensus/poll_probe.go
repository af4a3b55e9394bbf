package consensus

import (
	"encoding/binary"
	"io"
	"os"
	"time"
)

// pollProbe sends timestamps through a pipe. They wait in the runtime's network poller and run queue as a peer's
// envelopes do, but cross no link, so their delay is the part of a round trip that this process's own load causes.
// Timers do not show it: a busy runtime runs them on time, and polls its sockets late.
type pollProbe struct {
	reader io.ReadCloser
	writer io.WriteCloser
}

func newPollProbe(isSimulated bool) (*pollProbe, error) {
	if isSimulated {
		reader, writer := io.Pipe()
		return &pollProbe{reader, writer}, nil
	}
	reader, writer, err := os.Pipe()
	return &pollProbe{reader, writer}, err
}

func (p *pollProbe) sendTimestamp(now time.Duration) {
	_ = binary.Write(p.writer, binary.NativeEndian, int64(now)) // A lost sample is harmless.
}

// receiveTimestamps returns after close.
func (p *pollProbe) receiveTimestamps(handle func(sendTime time.Duration)) {
	defer p.reader.Close()
	var sendTime int64
	for binary.Read(p.reader, binary.NativeEndian, &sendTime) == nil {
		handle(time.Duration(sendTime))
	}
}

func (p *pollProbe) close() { _ = p.writer.Close() }
