package scale_test

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/timbrel-animation/cowstore/internal/base/buffer"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

const (
	generatedPartitionCount = 4096
	// Each file has clonesPerFile clones, and is followed by one patch of the large family.
	clonesPerFile = 8
	// The number of a file's leaves has a Pareto distribution.
	minLeafCount, leafCountShape = 8, 1.2
	filesPerLease                = 200
)

// committedTrees are files whose blocks no store has. A leaf is derived from its ID, and only the roots are kept.
type committedTrees struct {
	b       *testing.B
	catalog *catalogclient.Client
	// roots maps a block.ID to its content.
	roots          sync.Map
	referenceCount atomic.Int64
}

// committedFile is a version, and the pointers in its root.
type committedFile struct {
	family  block.FamilyID
	version uint64
	leaves  []block.Pointer
}

func (c *committedTrees) commitFiles(referenceCount int) {
	var original committedFile
	require.NoError(c.b, c.useLease(func(transaction block.TransactionID) (err error) {
		original, err = c.commitFile(transaction, committedFile{leaves: make([]block.Pointer, 2*minLeafCount)}, 0)
		return err
	}))
	var group errgroup.Group
	for index := range 2 * runtime.GOMAXPROCS(0) {
		random := rand.New(rand.NewPCG(1, uint64(index)))
		commitBatch := func(first block.TransactionID) error {
			for offset := block.TransactionID(0); offset < 2*filesPerLease; offset += 2 {
				leafCount := min(int(minLeafCount/math.Pow(1-random.Float64(), 1/leafCountShape)), fanout)
				created, patched := committedFile{leaves: make([]block.Pointer, leafCount)}, original
				patched.leaves = slices.Clone(original.leaves)
				patched.leaves[random.IntN(len(patched.leaves))] = block.Pointer{}
				if _, err := c.commitFile(first+offset, created, clonesPerFile); err != nil {
					return err
				}
				if _, err := c.commitFile(first+offset+1, patched, 0); err != nil || c.isComplete(referenceCount) {
					return err
				}
			}
			return nil
		}
		group.Go(func() (err error) {
			for err == nil && !c.isComplete(referenceCount) {
				err = c.useLease(commitBatch)
			}
			return err
		})
	}
	require.NoError(c.b, group.Wait())
}

func (c *committedTrees) isComplete(referenceCount int) bool {
	return c.referenceCount.Load() >= int64(referenceCount)
}

func (c *committedTrees) useLease(use func(first block.TransactionID) error) error {
	grant, err := catalogclient.Call(c.b.Context(), c.catalog, protocol.OpenLease, &protocol.ClientInfo{})
	if err != nil {
		return err
	}
	first, _ := block.LeaseID(grant.Lease).Transactions()
	if err = use(first); err == nil {
		_, err = catalogclient.Call(c.b.Context(), c.catalog, protocol.ReleaseLease,
			&protocol.ReleaseLeaseRequest{Lease: grant.Lease})
	}
	return err
}

// commitFile generates the leaves that are holes in file. Without a version, file starts a family.
func (c *committedTrees) commitFile(
	transaction block.TransactionID, file committedFile, cloneCount int,
) (committedFile, error) {
	if file.version == 0 {
		file.family = block.FamilyID(transaction)
	}
	for index, leaf := range file.leaves {
		if leaf.IsHole() {
			id := newGeneratedID(transaction, uint32(index+1))
			file.leaves[index] = block.NewPointer(id, appendLeaf(nil, id))
			c.referenceCount.Add(1 + fanout)
		}
	}
	id := newGeneratedID(transaction, 0)
	content := appendNode(nil, 2, len(file.leaves), func(slot int) block.Pointer { return file.leaves[slot] })
	c.roots.Store(id, content)
	root := tree.Root{
		Family: file.family, Pointer: block.NewPointer(id, content),
		Size: int64(len(file.leaves)) * fanout * blockSize, BlockSize: blockSize, Fanout: fanout,
	}
	path, force := fmt.Sprintf("/files/%d/%d", transaction.Lease(), transaction), &protocol.Precondition{Force: true}
	request := &protocol.CommitRequest{
		Attempt: &protocol.Attempt{Transaction: uint64(transaction), Number: 1},
		Operations: []*protocol.Operation{{Path: path, Precondition: force, Kind: &protocol.Operation_Write{
			Write: &protocol.WriteFile{Root: root.Encode(), BaseVersion: file.version},
		}}},
	}
	for index := range cloneCount {
		request.Operations = append(request.Operations, &protocol.Operation{
			Path: fmt.Sprint(path, "-", index), Precondition: force,
			Kind: &protocol.Operation_Clone{Clone: &protocol.CloneFile{SourcePath: path}},
		})
	}
	result, err := catalogclient.CallMutation(c.b.Context(), c.catalog, protocol.Commit, request)
	if err != nil || result.Refusal != nil {
		return file, fmt.Errorf("commit %s: %w", path, errors.Join(err, result.GetRefusal().Decode()))
	}
	file.version = result.Files[0].Version
	return file, nil
}

// newGeneratedID changes the partition every 4 blocks, as a client does.
func newGeneratedID(transaction block.TransactionID, sequence uint32) block.ID {
	id := newPointer(transaction, sequence).ID
	id.Partition = id.Partition%generatedPartitionCount + 1
	return id
}

func appendLeaf(output []byte, id block.ID) []byte {
	return appendNode(output, 1, fanout, func(slot int) block.Pointer {
		return block.Pointer{ID: newGeneratedID(id.Transaction, id.Sequence*fanout+uint32(slot)+1), Length: 1}
	})
}

func appendNode(output []byte, level, slotCount int, getPointer func(slot int) block.Pointer) []byte {
	const formatVersion = 1
	output = append(slices.Grow(output, (slotCount+1)*block.PointerSize), formatVersion, byte(level))
	output = binary.LittleEndian.AppendUint16(output, uint16(slotCount))
	for slot := range slotCount {
		output = getPointer(slot).Append(output)
	}
	return output
}

func (c *committedTrees) serveNodes(
	_ context.Context, request *protocol.ReadNodesRequest, _ []byte,
) (*protocol.ReadNodesResponse, *buffer.Buffer, error) {
	payload := make([]byte, 0, len(request.Nodes)*(fanout+1)*block.PointerSize)
	for _, node := range request.Nodes {
		id := block.ReadPointer(node.Pointer).ID
		if content, isRoot := c.roots.Load(id); isRoot {
			payload = append(payload, content.([]byte)...)
		} else {
			payload = appendLeaf(payload, id)
		}
	}
	return nil, buffer.Wrap(payload), nil
}
