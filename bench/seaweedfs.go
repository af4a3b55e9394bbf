package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
)

const (
	volumeServerCount = 6
	volumeCount       = 16
	masterPort        = 7330
	volumePort        = 7340
	grpcPortOffset    = 100
)

var masterAddress = fmt.Sprintf("%s:%d", loopback, masterPort)

// blockStore keeps blocks in SeaweedFS volumes, one for each partition ID. It derives file IDs from block IDs, so the
// master is not on the path of a write.
type blockStore struct {
	client *http.Client
	// locations holds the addresses of each volume's replicas.
	locations map[block.PartitionID][]string
	volumes   []block.PartitionID
	// nodes caches each tree.Node by block.ID, without a bound and for all workers together.
	nodes sync.Map
}

func startSeaweedFS(ctx context.Context, servers *processGroup) (*blockStore, error) {
	startServer := func(role string, port int, arguments ...string) error {
		return servers.startProcess("weed", append([]string{role, "-ip=" + loopback, "-ip.bind=" + loopback,
			fmt.Sprint("-port=", port), fmt.Sprint("-port.grpc=", port+grpcPortOffset)}, arguments...)...)
	}
	store := &blockStore{
		client: &http.Client{
			Transport: &http.Transport{MaxIdleConnsPerHost: 1024, DisableCompression: true, WriteBufferSize: 128 << 10},
		},
		locations: map[block.PartitionID][]string{},
	}
	err := startServer("master", masterPort, "-mdir=.", "-peers=none", "-telemetry=false")
	for index := 0; index < volumeServerCount && err == nil; index++ {
		err = startServer("volume", volumePort+index, "-dir=.",
			fmt.Sprint("-max=", volumeCount*block.ReplicaCount/volumeServerCount+2),
			fmt.Sprintf("-master=%s.%d", masterAddress, masterPort+grpcPortOffset))
	}
	if err == nil {
		err = waitUntilReady(ctx, "SeaweedFS", store.checkRegistration)
	}
	if err == nil {
		err = store.createVolumes(ctx)
	}
	return store, err
}

func (s *blockStore) checkRegistration(ctx context.Context) error {
	var topology json.RawMessage
	err := s.queryMaster(ctx, "/dir/status", &topology)
	if count := bytes.Count(topology, []byte(`"PublicUrl"`)); err == nil && count < volumeServerCount {
		return fmt.Errorf("%d of %d volume servers have registered", count, volumeServerCount)
	}
	return err
}

func (s *blockStore) createVolumes(ctx context.Context) error {
	if err := s.queryMaster(ctx, fmt.Sprint("/vol/grow?replication=002&count=", volumeCount), new(any)); err != nil {
		return err
	}
	for volume := block.PartitionID(1); volume <= volumeCount; volume++ {
		var lookup struct{ Locations []struct{ URL string } }
		if err := s.queryMaster(ctx, fmt.Sprint("/dir/lookup?volumeId=", volume), &lookup); err != nil {
			return err
		}
		if len(lookup.Locations) != block.ReplicaCount {
			return fmt.Errorf("volume=%d has %d replicas, expected %d", volume, len(lookup.Locations), block.ReplicaCount)
		}
		for _, location := range lookup.Locations {
			s.locations[volume] = append(s.locations[volume], location.URL)
		}
		s.volumes = append(s.volumes, volume)
	}
	return nil
}

func (s *blockStore) queryMaster(ctx context.Context, path string, result any) error {
	return s.sendRequest(ctx, http.MethodGet, masterAddress+path, nil, func(body io.Reader) error {
		return json.NewDecoder(body).Decode(result)
	})
}

func (s *blockStore) sendRequest(
	ctx context.Context, method, target string, content []byte, readBody func(io.Reader) error,
) error {
	request, err := http.NewRequestWithContext(ctx, method, "http://"+target, bytes.NewReader(content))
	if err != nil {
		return err
	}
	response, err := s.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode < http.StatusMultipleChoices {
		err = readBody(response.Body)
	}
	// A connection is reused only after its body was read to the end.
	remainder, _ := io.ReadAll(response.Body)
	if response.StatusCode >= http.StatusMultipleChoices {
		return fmt.Errorf("%s %s: %s %s", method, target, response.Status, remainder)
	}
	return err
}

// newPointer has neither CRC nor digest: SeaweedFS keeps its own checksum.
func (s *blockStore) newPointer(length int) block.Pointer {
	id := block.ID{Transaction: block.TransactionID(rand.Uint64() | 1), Partition: s.volumes[rand.IntN(len(s.volumes))]}
	return block.Pointer{ID: id, Length: uint32(length)}
}

func formatFileID(id block.ID) string {
	return fmt.Sprintf("/%d,%x%08x", id.Partition, id.Transaction, 1)
}

// putBlock writes each replica itself, because SeaweedFS's own replication syncs only the first one.
func (s *blockStore) putBlock(ctx context.Context, pointer block.Pointer, content []byte) error {
	var uploads errgroup.Group
	for _, address := range s.locations[pointer.ID.Partition] {
		uploads.Go(func() error {
			target := address + formatFileID(pointer.ID) + "?type=replicate&fsync=true"
			return s.sendRequest(ctx, http.MethodPut, target, content, func(io.Reader) error { return nil })
		})
	}
	return uploads.Wait()
}

func (s *blockStore) getBlock(ctx context.Context, pointer block.Pointer, content []byte) error {
	address := s.locations[pointer.ID.Partition][rand.IntN(block.ReplicaCount)]
	return s.sendRequest(ctx, http.MethodGet, address+formatFileID(pointer.ID), nil, func(body io.Reader) error {
		_, err := io.ReadFull(body, content)
		return err
	})
}

// LoadNode implements tree.Loader.
func (s *blockStore) LoadNode(ctx context.Context, _ block.FamilyID, pointer block.Pointer) (tree.Node, error) {
	if cached, ok := s.nodes.Load(pointer.ID); ok {
		return cached.(tree.Node), nil
	}
	encoded := make([]byte, pointer.Length)
	if err := s.getBlock(ctx, pointer, encoded); err != nil {
		return tree.Node{}, err
	}
	node, err := tree.DecodeNode(encoded)
	if err == nil {
		s.nodes.Store(pointer.ID, node)
	}
	return node, err
}
