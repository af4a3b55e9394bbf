package namespace

import (
	"cmp"

	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	// stepsPerDeletedEntry is the cost of finding a trash row, relative to that of a path component.
	stepsPerDeletedEntry = 8
	// maxReadCost bounds the sum of a commit's resolvedPath.readCost. It allows for reading each row of a commit that
	// uses all of its steps several times.
	maxReadCost      = 4 * limits.MaxStepsPerCommit
	bytesPerReadCost = 1024
)

// workBudget bounds the time and memory of one commit. Work stops once it is exhausted, and the commit is then refused,
// so every charge is part of the stored format. A nil workBudget is unlimited.
type workBudget struct{ stepCount, readCost, resultSize int }

// chargeSteps reports whether the work may continue.
func (b *workBudget) chargeSteps(count int) bool {
	if b == nil {
		return true
	}
	b.stepCount += count
	return b.stepCount <= limits.MaxStepsPerCommit
}

// chargeReads accounts for resolving a path. Below feature level 3 only the leader's screening does that.
func (b *workBudget) chargeReads(level feature.Level, readCost int) {
	if level >= feature.Level3 {
		b.readCost += readCost
	}
}

// chargeEntry accounts for an entry that an operation has written and returns.
func (b *workBudget) chargeEntry(path string, file *protocol.FileInfo) {
	if b == nil {
		return
	}
	// The other fields have at most this many bytes.
	const fixedSize = 320
	size := len(path) + len(file.SymlinkTarget)
	b.resultSize += fixedSize + size
	b.chargeSteps(size / limits.BytesPerStep)
	b.chargeAttributes(file)
}

// chargeAttributes accounts for reading or writing file's extended attributes.
func (b *workBudget) chargeAttributes(file *protocol.FileInfo) {
	for _, attribute := range file.ExtendedAttributes {
		b.chargeSteps(1 + (len(attribute.Name)+len(attribute.Value))/limits.BytesPerStep)
	}
}

func (b *workBudget) checkLimits() error {
	if b == nil {
		return nil
	}
	return cmp.Or(
		limits.Check("number of steps (path components, quotas, deleted entries and attributes) in one commit",
			b.stepCount, limits.MaxStepsPerCommit),
		limits.Check("number of attributes, and KiB of entries, that one commit reads", b.readCost, maxReadCost),
		limits.Check("size of a commit's result in bytes", b.resultSize, limits.MaxCommitResultSize))
}
