package inject

import (
	"context"
	"errors"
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
			directions.Go(func() { i.relayBytes(relayed, remote, i.name, peer) })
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
		for i.isBlocked(source, destination) {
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

func (i *injector) isBlocked(source, destination string) bool {
	return slices.Contains(i.getProcess(source).BlockedDestinations, destination) ||
		slices.Contains(i.getProcess(destination).BlockedSources, source)
}
