package blockio

import (
	"math"
	"sync/atomic"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/retry"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
)

// Upload issues the block IDs of one transaction. It is safe for concurrent use.
type Upload struct {
	// Operation, if it is set before the first put, is told of the bytes that have been stored.
	Operation *retry.Operation

	client      *Client
	transaction block.TransactionID
	leaseToken  []byte
	// issuedCount only grows, also when a put fails, so no ID is ever given to a second content (R1).
	issuedCount  atomic.Uint64
	offeredBytes atomic.Int64
	spreader     storeSpreader
	// isAdmitted means that all members have reserved one of the transaction's puts. The others are later steps.
	isAdmitted atomic.Bool
	// isAdmittedByProxy means the same for a proxy, which has served one of its requests.
	isAdmittedByProxy atomic.Bool
	// successTime is the time.Duration at which a put last succeeded.
	successTime atomic.Int64
	// hasFoundFullStore means that a member has refused a put with errcode.NoSpace.
	hasFoundFullStore atomic.Bool
	unconfirmed       *unconfirmedRoutes
}

// NewUpload returns the Upload of a transaction. A second one for the same transaction would reuse its IDs.
func (c *Client) NewUpload(transaction block.TransactionID, leaseToken []byte) *Upload {
	upload := &Upload{client: c, transaction: transaction, leaseToken: leaseToken, unconfirmed: &unconfirmedRoutes{}}
	upload.successTime.Store(math.MinInt64)
	return upload
}

// NewSibling returns the Upload of another transaction that commits together with u's.
func (u *Upload) NewSibling(transaction block.TransactionID) *Upload {
	sibling := u.client.NewUpload(transaction, u.leaseToken)
	sibling.unconfirmed, sibling.Operation = u.unconfirmed, u.Operation
	return sibling
}

// Transaction returns the transaction that owns the uploaded blocks.
func (u *Upload) Transaction() block.TransactionID { return u.transaction }

// HasBlocks reports whether a server may hold a block of the transaction.
func (u *Upload) HasBlocks() bool { return u.issuedCount.Load() > 0 }

// GetOfferedBytes returns the size of all batches that have been built, whether or not they were stored.
func (u *Upload) GetOfferedBytes() int64 { return u.offeredBytes.Load() }

// CountBlocks returns the number of block IDs that the transaction has used.
func (u *Upload) CountBlocks() uint64 { return u.issuedCount.Load() }

// Block is content with its checksums, which stay valid when it is rewritten under another ID.
type Block struct {
	content []byte
	pointer block.Pointer
}

// NewBlock hashes content, which is not empty and must not change until its put has returned.
func NewBlock(content []byte) Block { return Block{content, block.NewPointer(block.ID{}, content)} }

// IsEmpty reports whether b is the zero Block, which stands for a hole.
func (b Block) IsEmpty() bool { return len(b.content) == 0 }

// Matches reports whether pointer has the length, CRC and digest of b.
func (b Block) Matches(pointer block.Pointer) bool {
	pointer.ID = block.ID{}
	return pointer == b.pointer
}

// Batch is the set of blocks that one try of a put sends to one partition.
type Batch struct {
	upload *Upload
	family block.FamilyID
	// route is nil if no partition is usable. Such a batch is never sent.
	route *protocol.Route
	// pointers holds the encoded pointer of each element of payload.
	pointers []byte
	payload  [][]byte
	size     int
	nodes    []writtenNode
	// firstPointer is that of payload[0].
	firstPointer block.Pointer
}

type writtenNode struct {
	key  blockKey
	node tree.Node
}

// usualBlockCount is enough for a small commit: 4 data blocks, their leaves and the nodes above.
const usualBlockCount = 12

// buildBatch runs build on an empty batch.
func (u *Upload) buildBatch(family block.FamilyID, route *protocol.Route, build func(*Batch) error) (*Batch, error) {
	batch := &Batch{
		upload: u, family: family, route: route,
		pointers: make([]byte, 0, usualBlockCount*block.PointerSize), payload: make([][]byte, 0, usualBlockCount),
	}
	switch err := build(batch); {
	case err != nil:
		return nil, err
	case batch.size > rpc.MaxPayloadSize:
		return nil, errcode.LimitExceeded.Errorf("batch has %d bytes, the limit is %d", batch.size, rpc.MaxPayloadSize)
	case u.issuedCount.Load() > math.MaxUint32:
		return nil, errcode.LimitExceeded.Errorf("transaction %d has used all of its block IDs", u.transaction)
	}
	u.offeredBytes.Add(int64(batch.size))
	return batch, nil
}

// Add gives content a new ID in the batch's partition.
func (b *Batch) Add(content Block) block.Pointer {
	pointer := content.pointer
	pointer.ID = block.ID{
		Transaction: b.upload.transaction,
		Sequence:    uint32(b.upload.issuedCount.Add(1)),
		Partition:   block.PartitionID(b.route.GetPartition()),
	}
	if len(b.payload) == 0 {
		b.firstPointer = pointer
	}
	b.pointers = pointer.Append(b.pointers)
	b.payload = append(b.payload, content.content)
	b.size += len(content.content)
	return pointer
}

// AddNode is Add for a tree node, which enters the node cache once the batch is durable.
func (b *Batch) AddNode(node tree.Node) block.Pointer {
	pointer := b.Add(NewBlock(node.Bytes()))
	b.nodes = append(b.nodes, writtenNode{blockKey{b.family, pointer}, node})
	return pointer
}

func (b *Batch) encodeHeaders() []*protocol.BlockHeader {
	storage := make([]protocol.BlockHeader, len(b.payload))
	headers := make([]*protocol.BlockHeader, len(b.payload))
	for i := range headers {
		headers[i] = &storage[i]
		headers[i].Family, headers[i].Pointer = uint64(b.family), b.pointers[i*block.PointerSize:][:block.PointerSize]
	}
	return headers
}
