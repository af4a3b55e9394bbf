package inject

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/buffer"
)

// A relay holds at most relayChunkCount reads of relayChunkSize bytes in each direction.
const (
	relayChunkSize  = 64 << 10
	relayChunkCount = 256
)

type dialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// wrapDialer passes outgoing connections through a relay. Every connection has one dialer, so that covers all traffic.
func (i *injector) wrapDialer(dial dialFunc) dialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		remote, err := dial(ctx, network, address)
		peer, isRelayed := i.conditions.Load().NamesByAddress[address]
		if err != nil || !isRelayed {
			return remote, err
		}
		local, relayed, err := createSocketPair()
		if err != nil {
			_ = remote.Close()
			return nil, err
		}
		go func() {
			var directions sync.WaitGroup
			directions.Go(func() { i.relayBytes(refusableConn{relayed, i, peer}, remote, i.name, peer) })
			directions.Go(func() { i.relayBytes(remote, relayed, peer, i.name) })
			directions.Wait()
			_, _ = relayed.Close(), remote.Close()
		}()
		return local, nil
	}
}

// createSocketPair uses no port, of which the connections among 100 servers would take all.
func createSocketPair() (first, second net.Conn, err error) {
	descriptors, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, nil, err
	}
	var ends [2]net.Conn
	for index, descriptor := range descriptors {
		file := os.NewFile(uintptr(descriptor), "relay")
		end, openError := net.FileConn(file)
		ends[index], err = end, errors.Join(err, openError, file.Close())
	}
	return ends[0], ends[1], err
}

type chunk struct {
	data     *buffer.Buffer
	readTime time.Time
}

// relayBytes copies one direction of a connection. As with TCP, blocked bytes arrive when the partition heals, even if
// the sender has closed the connection by then.
func (i *injector) relayBytes(input, output net.Conn, source, destination string) {
	chunks := make(chan chunk, relayChunkCount)
	go readChunks(input, chunks)
	for next := range chunks {
		time.Sleep(i.getProcess(source).NetworkDelay + i.getProcess(destination).NetworkDelay - time.Since(next.readTime))
		for i.isBlocked(source, destination, len(next.data.Bytes)) {
			time.Sleep(pollInterval)
		}
		// The other direction reports a broken connection.
		_, _ = output.Write(next.data.Bytes)
		next.data.Release()
	}
	_ = output.(interface{ CloseWrite() error }).CloseWrite()
}

// readChunks ends with an empty chunk, so that the end of the stream is delayed like its content.
func readChunks(input net.Conn, chunks chan<- chunk) {
	defer close(chunks)
	scratch := make([]byte, relayChunkSize)
	for {
		count, err := input.Read(scratch)
		data := buffer.Get(count)
		copy(data.Bytes, scratch)
		chunks <- chunk{data, time.Now()}
		if err != nil {
			return
		}
	}
}

func (i *injector) isBlocked(source, destination string, size int) bool {
	sender, receiver := i.getProcess(source), i.getProcess(destination)
	return source != destination && (sender.losesMessage(size) || receiver.losesMessage(size)) ||
		slices.Contains(sender.BlockedDestinations, destination) && sender.isBlockingNow() ||
		slices.Contains(receiver.BlockedSources, source) && receiver.isBlockingNow()
}

func (p Process) losesMessage(size int) bool { return p.MaxMessageSize > 0 && size > p.MaxMessageSize }

func (p Process) isBlockingNow() bool {
	return p.FlapPeriod == 0 || time.Now().UnixNano()/int64(p.FlapPeriod)%2 == 0
}

// badCertificateAlert is a TLS record with a fatal alert.
var badCertificateAlert = []byte{21, 3, 3, 0, 2, 2, 42}

// refusableConn is the relay's end of the dialer's connection to peer.
type refusableConn struct {
	net.Conn
	injector *injector
	peer     string
}

func (c refusableConn) Read(data []byte) (int, error) {
	count, err := c.Conn.Read(data)
	if err != nil || !c.injector.getProcess(c.peer).RefusesHandshakes {
		return count, err
	}
	_, err = c.Write(badCertificateAlert)
	return 0, cmp.Or(err, io.EOF)
}
