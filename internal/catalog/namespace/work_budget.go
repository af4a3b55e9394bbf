package namespace

import (
	"cmp"

	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// stepsPerDeletedEntry is the cost of finding a trash row, relative to that of a path component.
const stepsPerDeletedEntry = 8

// workBudget bounds the time and memory of one commit. Work stops once it is exhausted, and the commit is then refused,
// so every charge is part of the stored format. A nil workBudget is unlimited.
type workBudget struct{ stepCount, resultSize int }

// chargeSteps reports whether the work may continue.
func (b *workBudget) chargeSteps(count int) bool {
	if b == nil {
		return true
	}
	b.stepCount += count
	return b.stepCount <= limits.MaxStepsPerCommit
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
		limits.Check("size of a commit's result in bytes", b.resultSize, limits.MaxCommitResultSize))
}

// The work budget omits the attributes of rows that a commit only reads: sources, replaced entries and ancestors. Its
// charges cannot change, so the leader meters those rows before it proposes the commit.
const (
	// maxReadCost allows for reading each row of a commit that uses its whole budget several times.
	maxReadCost = 4 * limits.MaxStepsPerCommit
	// A row costs 1 for each attribute, and for each bytesPerReadCost.
	bytesPerReadCost = 1024
	// A commit of at most maxUnmeteredOperationCount operations cannot cost much more than maxReadCost.
	maxUnmeteredOperationCount = 16
)

// limitReads runs work until the rows that it decodes exceed maxReadCost.
func limitReads(reader state.Reader, work func()) error {
	cost := 0
	state.RunMetered(reader, func(row any, size int) bool {
		switch cost += size / bytesPerReadCost; decoded := row.(type) {
		case *protocol.FileInfo:
			cost += len(decoded.ExtendedAttributes)
		case *catalogpb.TrashEntry:
			cost += len(decoded.File.GetExtendedAttributes())
		}
		return cost <= maxReadCost
	}, work)
	return limits.Check("number of attributes, and KiB of entries, that one commit reads", cost, maxReadCost)
}
