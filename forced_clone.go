package cowstore

import (
	"context"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
)

// A clone with Force inherits its source's attributes only if it creates the file. The catalog has no such condition,
// so each attempt requires the state that it expects, and a conflict corrects the expectation.

// maxPredictionCount keeps other writers of the path from starving the clone.
const maxPredictionCount = 8

// destinationState is what a Commit expects at the path of a clone with Force.
type destinationState struct {
	// version is 0 for an absent path.
	version         Version
	predictionCount int
}

func (d *destinationState) isPredicted() bool {
	return d.predictionCount > 0 && d.predictionCount <= maxPredictionCount
}

// recordConflict takes the version that the path had before the commit.
func (d *destinationState) recordConflict(current Version) {
	if current == d.version {
		// An earlier operation of the commit writes the path.
		d.predictionCount = maxPredictionCount
	}
	d.version = current
	d.predictionCount++
}

// predictDestination sets f.destination, if f is a clone with Force.
func (f *File) predictDestination(ctx context.Context) error {
	if !f.options.isClone || !f.options.force || f.destination.predictionCount > 0 {
		return nil
	}
	current, err := f.transaction.client.Stat(ctx, f.options.path)
	if errcode.IsTransient(err) {
		return err
	}
	f.destination.predictionCount = 1
	if err == nil && !f.mayBeVacated() {
		f.destination.version = current.Version
	}
	return nil
}

// mayBeVacated reports whether an operation of the transaction removes or renames f's path or one of its parents.
func (f *File) mayBeVacated() bool {
	return slices.ContainsFunc(f.transaction.operations, func(o operation) bool {
		return o.encoded.GetRemove() != nil && limits.ContainsPath(o.encoded.Path, f.options.path) ||
			o.encoded.GetRename() != nil && limits.ContainsPath(o.encoded.GetSourcePath(), f.options.path)
	})
}
