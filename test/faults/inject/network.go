package inject

import (
	"context"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/buffer"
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
		local, relayed, err := createSocketPair(ctx, dial)
		if err != nil {
			_ = remote.Close()
			return nil, err
		}
		go func() {
			var directions sync.WaitGroup
			directions.Go(func() { i.relayBytes(relayed, remote.(*net.TCPConn), i.name, peer) })
			directions.Go(func() { i.relayBytes(remote, relayed, peer, i.name) })
			directions.Wait()
			_, _ = relayed.Close(), remote.Close()
		}()
		return local, nil
	}
}

// createSocketPair returns both ends of a loopback connection, because package transport requires a real TCP socket.
func createSocketPair(ctx context.Context, dial dialFunc) (dialed net.Conn, accepted *net.TCPConn, err error) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return nil, nil, err
	}
	defer listener.Close()
	if dialed, err = dial(ctx, "tcp", listener.Addr().String()); err != nil {
		return nil, nil, err
	}
	if accepted, err = listener.AcceptTCP(); err != nil {
		_ = dialed.Close()
	}
	return dialed, accepted, err
}

type chunk struct {
	data     *buffer.Buffer
	readTime time.Time
}

// relayBytes copies one direction of a connection. As with TCP, blocked bytes arrive when the partition heals, even if
// the sender has closed the connection by then.
func (i *injector) relayBytes(input net.Conn, output *net.TCPConn, source, destination string) {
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
	_ = output.CloseWrite()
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
