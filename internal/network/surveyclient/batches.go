package surveyclient

import "github.com/timbrel-animation/cowstore/internal/model/protocol"

// maxBatchBlockCount ends a batch at the next family, so that one takes seconds without its data.
const maxBatchBlockCount = 1 << 16

// SplitIntoBatches divides versions into requests of protocol.SurveyVersions, in order. Adjacent versions of a family
// share most blocks, so only the largest counts, and they stay together if they can.
func SplitIntoBatches(versions []*protocol.VersionRoot) (batches [][]*protocol.VersionRoot) {
	var start int
	var blockCount, familyBlockCount int64
	for index, version := range versions {
		if index > 0 && version.Root.Family != versions[index-1].Root.Family {
			blockCount, familyBlockCount = blockCount+familyBlockCount, 0
		}
		if blockCount >= maxBatchBlockCount || index-start == protocol.MaxSurveyedVersionCount {
			batches, start, blockCount = append(batches, versions[start:index]), index, 0
		}
		familyBlockCount = max(familyBlockCount, int64(version.Root.Size)/max(int64(version.Root.BlockSize), 1))
	}
	if start < len(versions) {
		batches = append(batches, versions[start:])
	}
	return batches
}
