package surveyclient

import "github.com/timbrel-animation/cowstore/internal/model/protocol"

const (
	// A batch ends at the next family once it has minBatchBlockCount blocks, and blocksPerServer for each server of the
	// cluster. Every step of a walk asks nearly every server, so a smaller one would send a request for each block.
	minBatchBlockCount, blocksPerServer = 1 << 16, 128
	// blocksPerVersion estimates the nodes and blocks that a version shares with no other.
	blocksPerVersion = 16
)

// Batcher divides a sequence of versions into requests of protocol.SurveyVersions, in order. Adjacent versions of a
// family share most blocks, so only the largest counts in full, and they stay together if they can.
type Batcher struct {
	maxBlockCount int64
	sendBatch     func([]*protocol.VersionRoot) error

	versions                     []*protocol.VersionRoot
	blockCount, familyBlockCount int64
}

// NewBatcher returns a Batcher for the cluster of p. sendBatch owns its argument.
func (p *Pool) NewBatcher(sendBatch func([]*protocol.VersionRoot) error) *Batcher {
	return &Batcher{maxBlockCount: max(minBatchBlockCount, blocksPerServer*int64(p.clusterSize)), sendBatch: sendBatch}
}

// AddVersions sends the batches that are complete, and returns the first error.
func (b *Batcher) AddVersions(versions []*protocol.VersionRoot) error {
	for _, version := range versions {
		if len(b.versions) > 0 && version.Root.Family != b.versions[len(b.versions)-1].Root.Family {
			b.blockCount, b.familyBlockCount = b.blockCount+b.familyBlockCount, 0
		}
		isFull := b.familyBlockCount == 0 && b.blockCount >= b.maxBlockCount
		if isFull || len(b.versions) == protocol.MaxSurveyedVersionCount {
			if err := b.Flush(); err != nil {
				return err
			}
		}
		b.versions, b.blockCount = append(b.versions, version), b.blockCount+blocksPerVersion
		b.familyBlockCount = max(b.familyBlockCount, 1+int64(version.Root.Size)/max(int64(version.Root.BlockSize), 1))
	}
	return nil
}

// Flush sends the remaining versions.
func (b *Batcher) Flush() error {
	if len(b.versions) == 0 {
		return nil
	}
	batch := b.versions
	b.versions, b.blockCount, b.familyBlockCount = nil, 0, 0
	return b.sendBatch(batch)
}
