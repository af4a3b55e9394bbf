package relay_test

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/blockserver"
	"github.com/timbrel-animation/cowstore/internal/client/blockio"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/testutil/memorycluster/blocklayer"
)

const family block.FamilyID = 7

const (
	serverCount = 8
	blockLength = 100_000
	// readerCount readers reach every relay.
	readerCount = 4 * serverCount
)

// fixture has one block, whose members redirect every reader.
type fixture struct {
	*blocklayer.Cluster
	t       *testing.T
	content []byte
	pointer block.Pointer
}

func runWithHotBlock(t *testing.T, cacheSize int64, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		var addresses []string
		f := &fixture{t: t, content: make([]byte, blockLength)}
		f.Cluster = blocklayer.New(blocklayer.Options{NewServer: func(options blockserver.Options) *blockserver.Server {
			addresses = append(addresses, options.Address)
			options.RelayCacheSize, options.ListRelays = cacheSize, func() []string { return addresses }
			return blockserver.New(options)
		}})
		defer f.Close()
		f.AddServersWithPartitions(serverCount)
		_, _ = rand.NewChaCha8([32]byte{}).Read(f.content)
		f.pointer = block.NewPointer(block.ID{Transaction: 1, Partition: 1}, f.content)
		for _, member := range f.ListMembers(1) {
			member.WriteBlock(f.selectBlock().GetKey(), f.content)
			for range readerCount {
				member.Services.Relay.AdmitReader(f.selectBlock().GetKey(), "")
			}
		}
		test(t, f)
	})
}

func (f *fixture) selectBlock() block.Selection { return block.SelectBlock(family, f.pointer) }

// requireContent reads spans with a new client that has a capability only for them.
func (f *fixture) requireContent(spans ...block.Span) {
	client := f.NewClient(blockio.Options{})
	defer client.Close()
	var parts []blockio.Part
	for _, span := range spans {
		parts = append(parts, blockio.Part{Range: f.pointer.DeriveRange(span), Span: span})
	}
	fetch := client.StartFetch(context.Background(), family, parts, 0, nil)
	defer fetch.Release()
	for index, span := range spans {
		content, err := fetch[index].Wait(f.t.Context())
		require.NoError(f.t, err)
		require.True(f.t, bytes.Equal(f.content[span.Offset:span.End()], content))
	}
}

func (f *fixture) newRelayRequest(selection block.Selection) *protocol.RelayRequest {
	return redirectReader(f.Servers[0], selection)
}

func redirectReader(member *blocklayer.Server, selection block.Selection) *protocol.RelayRequest {
	ticket, _ := member.Services.Relay.AdmitReader(selection.GetKey(), "")
	return &protocol.RelayRequest{
		Block: protocol.NewGetBlockRequest(member.Replica.Store, selection), Ticket: ticket,
		Depth: uint32(len(ticket.Path) - 1),
	}
}

func (f *fixture) callRelay(request *protocol.RelayRequest) error {
	path := request.Ticket.Path
	_, err := protocol.GetRelayedBlock.Call(f.t.Context(), f.NewCaller(rpc.Peer{}), path[len(path)-1], request)
	return err
}

func TestRelaysServeBlocksAndRangesFromOneDiskRead(t *testing.T) {
	for name, spans := range map[string][]block.Span{
		"block":  {{Length: blockLength}},
		"range":  {{Offset: 70_000, Length: 10}},
		"ranges": {{Offset: 5, Length: 100}, {Offset: 90_000, Length: 10_000}},
	} {
		t.Run(name, func(t *testing.T) {
			runWithHotBlock(t, 1<<20, func(t *testing.T, f *fixture) {
				for range readerCount {
					f.requireContent(spans...)
				}
				var readCount, relayCount, holderCount int
				for _, server := range f.Servers {
					readCount += int(server.Store.Statistics().ReadBlocks)
					relayCount += int(min(1, server.Services.Relay.GetStatistics().RelayedBytes))
					holderCount += min(1, len(server.ReadBlock(f.selectBlock().GetKey())))
				}
				require.Equal(t, []int{1, serverCount - 1, block.ReplicaCount}, []int{readCount, relayCount, holderCount})
			})
		})
	}
}

func TestReadersSurviveFaultyRelays(t *testing.T) {
	for name, fault := range map[string]blocklayer.Fault{
		"killed": {Err: errcode.Unreachable}, "paused": {Paused: true}, "old": {Err: errcode.UnsupportedVersion},
	} {
		t.Run(name, func(t *testing.T) {
			for _, faultyCount := range []int{1, serverCount - block.ReplicaCount} {
				runWithHotBlock(t, 1<<20, func(_ *testing.T, f *fixture) {
					for _, server := range f.Servers[serverCount-faultyCount:] {
						server.SetFault(fault)
					}
					for range readerCount {
						f.requireContent(block.Span{Length: blockLength})
					}
				})
			}
		})
	}
}

func TestReaderRejectsDamagedContentOfRelay(t *testing.T) {
	runWithHotBlock(t, 1<<20, func(_ *testing.T, f *fixture) {
		f.SetInterceptor(func(
			_ context.Context, request blocklayer.Request, deliver func() (rpc.Message, error),
		) (rpc.Message, error) {
			response, err := deliver()
			if request.Method == protocol.GetRelayedBlock.Descriptor && err == nil {
				response.Payload.Bytes = slices.Clone(response.Payload.Bytes)
				response.Payload.Bytes[0] ^= 1
			}
			return response, err
		})
		f.requireContent(block.Span{Length: blockLength})
		f.requireContent(block.Span{Length: 10})
	})
}

func TestRelayChecksCapabilityWithAndWithoutCachedBlock(t *testing.T) {
	runWithHotBlock(t, 1<<20, func(t *testing.T, f *fixture) {
		valid, wrongDigest := f.newRelayRequest(f.selectBlock()), f.pointer
		wrongDigest.Digest[0] ^= 1
		for range 2 {
			for _, selection := range []block.Selection{
				block.SelectBlock(family, wrongDigest),
				block.SelectSpan(family, f.pointer.DeriveRange(block.Span{Length: 10}), block.Span{Length: 11}),
			} {
				require.ErrorIs(t, f.callRelay(&protocol.RelayRequest{
					Block: protocol.NewGetBlockRequest(valid.Block.Store, selection), Ticket: valid.Ticket, Depth: valid.Depth,
				}), errcode.PermissionDenied)
			}
			require.NoError(t, f.callRelay(valid))
		}
	})
}

func TestRelayRefusesInvalidTicket(t *testing.T) {
	runWithHotBlock(t, 1<<20, func(t *testing.T, f *fixture) {
		request := f.newRelayRequest(f.selectBlock())
		request.Ticket.Path[0] = f.Servers[1].Address
		require.ErrorIs(t, f.callRelay(request), errcode.PermissionDenied)
		request.Depth++
		require.ErrorIs(t, f.callRelay(request), errcode.InvalidArgument)
	})
}

func TestRelayRefusesBlockBeyondItsMemory(t *testing.T) {
	runWithHotBlock(t, blockLength-1, func(t *testing.T, f *fixture) {
		require.ErrorIs(t, f.callRelay(f.newRelayRequest(f.selectBlock())), errcode.Overloaded)
		f.requireContent(block.Span{Length: blockLength})
	})
}

func TestFreedBlockExpiresOneMinuteAfterTheDiskRead(t *testing.T) {
	runWithHotBlock(t, 1<<20, func(t *testing.T, f *fixture) {
		require.NoError(t, f.callRelay(f.newRelayRequest(f.selectBlock())))
		f.DeleteBlocks(f.selectBlock().GetKey())
		time.Sleep(59 * time.Second)
		for range readerCount {
			require.NoError(t, f.callRelay(f.newRelayRequest(f.selectBlock())))
		}
		time.Sleep(time.Second)
		for range readerCount {
			require.ErrorIs(t, f.callRelay(f.newRelayRequest(f.selectBlock())), errcode.NotFound)
		}
	})
}

func TestMembersRelayForEachOtherWithoutDeadlock(t *testing.T) {
	runWithHotBlock(t, 1<<20, func(t *testing.T, f *fixture) {
		for _, server := range f.Servers {
			server.SetFault(blocklayer.Fault{Delay: time.Millisecond})
		}
		start := time.Now()
		var group sync.WaitGroup
		for _, member := range slices.Repeat(f.ListMembers(1), readerCount) {
			group.Go(func() { assert.NoError(t, f.callRelay(redirectReader(member, f.selectBlock()))) })
		}
		group.Wait()
		require.Less(t, time.Since(start), time.Second)
	})
}

func TestReadersAvoidRelaysWithLongQueues(t *testing.T) {
	for _, shortestLength := range []int{0, 100} {
		runWithHotBlock(t, 1<<20, func(t *testing.T, f *fixture) {
			busiest := f.Servers[serverCount-1]
			addResponses := func(server *blocklayer.Server, count int) {
				for index := range count {
					server.Services.Relay.AdmitReader(block.Key{Family: block.FamilyID(index)}, "")
				}
			}
			for _, server := range f.Servers {
				addResponses(server, shortestLength)
			}
			addResponses(busiest, 100)
			for range readerCount {
				f.requireContent(block.Span{Length: blockLength})
			}
			var relayedBytes int64
			for _, server := range f.Servers {
				relayedBytes += server.Services.Relay.GetStatistics().RelayedBytes
			}
			require.EqualValues(t, readerCount*blockLength, relayedBytes)
			require.Zero(t, busiest.Services.Relay.GetStatistics().RelayedBytes)
		})
	}
}

func TestReaderSurvivesRelaysThatAnswerOnlyPings(t *testing.T) {
	runWithHotBlock(t, 1<<20, func(_ *testing.T, f *fixture) {
		f.SetInterceptor(func(
			ctx context.Context, request blocklayer.Request, deliver func() (rpc.Message, error),
		) (rpc.Message, error) {
			if request.Method == protocol.GetRelayedBlock.Descriptor {
				<-ctx.Done()
			}
			return deliver()
		})
		f.requireContent(block.Span{Length: blockLength})
	})
}
