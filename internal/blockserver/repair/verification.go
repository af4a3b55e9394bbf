package repair

import (
	"context"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
	"github.com/timbrel-animation/cowstore/internal/model/block"
)

// formerCopy identifies the rows of a former member, which gains none during one boot and generation.
type formerCopy struct{ generation, store, bootID uint64 }

func newFormerCopy(current target, listed *listing) formerCopy {
	return formerCopy{current.Generation, listed.peer.Store, listed.bootID}
}

// verification records the CRC checks that the release of former members needs (R13). It is valid for one target: a
// peer that returns, after any time, changes the target, and the local blocks may have been damaged meanwhile.
type verification struct {
	// wholeGeneration is the generation in which every local block was copied, put or scrubbed.
	wholeGeneration uint64
	// copies are the former members of whose blocks the local records were checked.
	copies []formerCopy
}

func (v *verification) covers(former formerCopy) bool {
	return v.wholeGeneration == former.generation || slices.Contains(v.copies, former)
}

// pendingCheck is a former member that verification does not cover.
type pendingCheck struct {
	formerCopy
	// keys are the former member's rows. They are omitted if isWhole, which means that it has most of the local ones.
	keys    []block.Key
	isWhole bool
}

// findPendingCheck returns the next check that this member must make, or nil.
func (r *replica) findPendingCheck(current target, listings []*listing) *pendingCheck {
	index := slices.IndexFunc(listings, func(listed *listing) bool {
		return current.IsVerifier && !listed.peer.IsMember && !r.verified.covers(newFormerCopy(current, listed))
	})
	if index < 0 {
		return nil
	}
	listed := listings[index]
	check := &pendingCheck{formerCopy: newFormerCopy(current, listed)}
	stored, _ := r.store.GetReplica(r.partition)
	if check.isWhole = listed.omitsCoveredRows || int64(len(listed.rows)) > stored.BlockCount/2; !check.isWhole {
		for _, row := range listed.rows {
			check.keys = append(check.keys, row.Key)
		}
	}
	return check
}

// verifyBlocks reads the local records of a former member's blocks, which turns the damaged ones into missing rows.
func (r *replica) verifyBlocks(ctx context.Context, check *pendingCheck) (err error) {
	for _, key := range check.keys {
		if _, err := r.runScrubStep(ctx, func() (store.ScrubResult, error) { return r.store.VerifyBlock(key) }); err != nil {
			return err
		}
	}
	for result := (store.ScrubResult{HasMore: check.isWhole}); result.HasMore; {
		result, err = r.runScrubStep(ctx, func() (store.ScrubResult, error) {
			return r.store.Scrub(r.partition, result.Last, batchSize)
		})
		if err != nil {
			return err
		}
	}
	if check.isWhole {
		r.verified.wholeGeneration = check.generation
	}
	isSuperseded := func(earlier formerCopy) bool { return earlier.store == check.store }
	r.verified.copies = append(slices.DeleteFunc(r.verified.copies, isSuperseded), check.formerCopy)
	return nil
}

func (r *replica) runScrubStep(
	ctx context.Context, step func() (store.ScrubResult, error),
) (result store.ScrubResult, err error) {
	err = r.store.throttle.run(ctx, verificationPriority, func() (byteCount int64, err error) {
		result, err = step()
		return result.CheckedBytes, err
	})
	r.service.updateStatistics(func(statistics *Statistics) {
		statistics.ScrubbedBytes += result.CheckedBytes
		statistics.CorruptBlocks += result.CorruptCount
	})
	return result, err
}
