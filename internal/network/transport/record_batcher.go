package transport

import (
	"sync"

	"github.com/timbrel-animation/cowstore/internal/base/buffer"
)

const (
	maximumBatchSize = 256 << 10
	// recordHeadroom exceeds the TLS overhead of maximumBatchSize bytes.
	recordHeadroom = 1 << 10
)

// recordBatcher lies between crypto/tls and the socket. On its own, crypto/tls makes one system call for each record
// of 16 KiB. The batcher moves many records in each call, through pooled buffers that an idle connection does not hold.
type recordBatcher struct {
	*rawSocket

	// input holds the ciphertext that was read ahead.
	input *buffer.Buffer
	// moreExpected is set when the last read filled its destination.
	moreExpected bool
	// flushesBeforeRead is set while a batch spans a handshake, whose peer waits for what was written.
	flushesBeforeRead bool
	// handshakeSlots is set while a server's handshake holds one of them.
	handshakeSlots handshakeSlots

	// writeMutex is needed because crypto/tls also writes alerts and key updates from the reading goroutine.
	writeMutex sync.Mutex
	// output is set between beginBatch and endBatch.
	output *buffer.Buffer
}

func (r *recordBatcher) Read(destination []byte) (int, error) {
	if r.flushesBeforeRead {
		if err := r.flushBatch(); err != nil {
			return 0, err
		}
	}
	if r.input == nil {
		if !r.moreExpected {
			return r.readSocket(destination)
		}
		input := buffer.Get(maximumBatchSize)
		count, err := r.readSocket(input.Bytes)
		if err != nil {
			return 0, err
		}
		r.input, input.Bytes = input, input.Bytes[:count]
	}
	count := copy(destination, r.input.Bytes)
	r.input.Bytes = r.input.Bytes[count:]
	if len(r.input.Bytes) == 0 {
		r.input.Release()
		r.input = nil
	}
	return count, nil
}

func (r *recordBatcher) readSocket(destination []byte) (int, error) {
	if slots := r.handshakeSlots; slots != nil {
		<-slots
		defer func() { slots <- struct{}{} }()
	}
	count, err := r.rawSocket.Read(destination)
	r.moreExpected = count == len(destination)
	return count, err
}

func (r *recordBatcher) Write(record []byte) (int, error) {
	r.writeMutex.Lock()
	defer r.writeMutex.Unlock()
	if r.output == nil {
		r.traffic.SentBytes.Add(uint64(len(record)))
		return r.Conn.Write(record)
	}
	if len(r.output.Bytes)+len(record) <= cap(r.output.Bytes) {
		r.output.Bytes = append(r.output.Bytes, record...)
		return len(record), nil
	}
	err := r.writeAll(r.output.Bytes, record)
	r.output.Bytes = r.output.Bytes[:0]
	if err != nil {
		return 0, err
	}
	return len(record), nil
}

// beginBatch takes over the records of a batch that has not ended.
func (r *recordBatcher) beginBatch(plaintextSize int) {
	r.writeMutex.Lock()
	defer r.writeMutex.Unlock()
	var pending []byte
	if r.output != nil {
		defer r.output.Release()
		pending = r.output.Bytes
	}
	r.output = buffer.Get(min(len(pending)+plaintextSize+recordHeadroom, maximumBatchSize))
	r.output.Bytes = append(r.output.Bytes[:0], pending...)
}

func (r *recordBatcher) flushBatch() error {
	r.writeMutex.Lock()
	defer r.writeMutex.Unlock()
	if r.output == nil {
		return nil
	}
	pending := r.output.Bytes
	r.output.Bytes = pending[:0]
	return r.writeAll(pending)
}

func (r *recordBatcher) endBatch() error {
	r.writeMutex.Lock()
	defer r.writeMutex.Unlock()
	err := r.writeAll(r.output.Bytes)
	r.output.Release()
	r.output = nil
	return err
}
