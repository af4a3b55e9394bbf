package content

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/blockserver"
	"github.com/timbrel-animation/cowstore/internal/blockserver/relay"
	"github.com/timbrel-animation/cowstore/internal/client/blockio"
	"github.com/timbrel-animation/cowstore/internal/testutil/memorycluster/blocklayer"
)

// farm is a set of new clients that each read one file from hard disks.
type farm struct {
	serverCount, clientCount, blockCount int
	startPeriod                          time.Duration
	relayCacheSize                       int64
}

type farmResult struct {
	// aloneTime is the time of a single reader.
	aloneTime, medianTime, maxTime time.Duration
	failureCount                   int
	// diskReadFactor is the bytes that the disks read, divided by the file's size.
	diskReadFactor float64
}

func (f farm) measure(t *testing.T) (result farmResult) {
	var addresses []string
	options := blocklayer.Options{HasHardDisks: true, NewServer: func(options blockserver.Options) *blockserver.Server {
		addresses = append(addresses, options.Address)
		options.RelayCacheSize, options.ListRelays = f.relayCacheSize, func() []string { return addresses }
		return blockserver.New(options)
	}}
	runOnRandomPartitions(t, options, f.serverCount, func(t *testing.T, h *harness) {
		file := h.storeFile(studioBlockSize, f.blockCount)
		h.cluster.LimitBandwidth(25e9, 10e9, 200*time.Microsecond)
		var err error
		result.aloneTime, err = h.measureNewReader("alone", file)
		require.NoError(t, err)
		initialBytes := h.sumReadBytes()
		times, errs := make([]time.Duration, f.clientCount), make([]error, f.clientCount)
		var group sync.WaitGroup
		for index := range f.clientCount {
			delay := time.Duration(rand.New(h.random).Int64N(int64(f.startPeriod) + 1))
			group.Go(func() {
				time.Sleep(delay)
				times[index], errs[index] = h.measureNewReader(fmt.Sprint("client-", index), file)
			})
		}
		group.Wait()
		slices.Sort(times)
		result.medianTime, result.maxTime = times[len(times)/2], times[len(times)-1]
		result.failureCount = len(slices.DeleteFunc(errs, func(err error) bool { return err == nil }))
		result.diskReadFactor = float64(h.sumReadBytes()-initialBytes) / float64(file.Size)
	})
	return result
}

func (h *harness) sumReadBytes() (byteCount int64) {
	for _, server := range h.cluster.Servers {
		byteCount += server.Store.Statistics().ReadBytes
	}
	return byteCount
}

// measureNewReader compares only the start of each block, because the client has checked its CRC.
func (h *harness) measureNewReader(name string, file storedFile) (time.Duration, error) {
	blocks := h.cluster.NewClient(blockio.Options{Caller: h.cluster.NewCaller(rpc.Peer{Name: name})})
	defer blocks.Close()
	start, remaining := time.Now(), file.content
	reader, err := NewClient(h.cluster.Scheduler, blocks).NewReader(file.Encode())
	if err != nil {
		return 0, err
	}
	err = reader.stream.readRange(ctx, Extent{0, file.Size}, func(data []byte) error {
		if !bytes.HasPrefix(remaining, data[:min(len(data), 64)]) {
			return fmt.Errorf("wrong content at %d bytes before the end", len(remaining))
		}
		remaining = remaining[len(data):]
		return nil
	})
	return time.Since(start), err
}

func TestFarmSharesDiskReads(t *testing.T) {
	small := farm{serverCount: 12, clientCount: 200, blockCount: 4, relayCacheSize: relay.DefaultCacheSizePerStore}
	result := small.measure(t)
	require.Zero(t, result.failureCount)
	require.LessOrEqual(t, result.diskReadFactor, 3.0)
}

func TestNewReaderRequestsTheRoutesOfALeafTogether(t *testing.T) {
	runOnHardDisks(t, 12, func(t *testing.T, h *harness) {
		file := h.storeFile(studioBlockSize, 24)
		var requestCount atomic.Int64
		h.cluster.SetInterceptor(func(
			_ context.Context, request blocklayer.Request, deliver func() (rpc.Message, error),
		) (rpc.Message, error) {
			if request.Destination == blocklayer.CatalogAddress {
				requestCount.Add(1)
			}
			return deliver()
		})
		_, err := h.measureNewReader("reader", file)
		require.NoError(t, err)
		require.EqualValues(t, 2, requestCount.Load(), "one request for the leaf, and one for its blocks")
	})
}
