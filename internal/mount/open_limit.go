package mount

import (
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/timbrel-animation/cowstore/internal/model/limits"
)

// A lease pins at most limits.MaxPinsPerLease versions, and a commit needs a pin too. Many programs ignore the result
// of close, so an open reserves every pin that its file can need. That also keeps the drafts, of which each has one
// transaction, below limits.MaxOpenTransactionsPerLease.

const (
	// readerPinCount is the version of an inode with handles. writerPinCount adds the base of its draft, the target of a
	// rebase and the result of the commit.
	readerPinCount, writerPinCount = 1, 4
	// maxReservedPinCount leaves the other pins to the temporaryPins, and to the readers that last for one request.
	maxReservedPinCount = limits.MaxPinsPerLease - 4*maxTemporaryPinCount
)

var (
	errOpenLimit     = errors.New("the mount cannot open another file")
	errPinsExhausted = fmt.Errorf("%w: open files have reserved %d versions, %d for a reader and %d for a writer",
		errOpenLimit, maxReservedPinCount, readerPinCount, writerPinCount)
)

func getPinCount(isWriter bool) int64 {
	if isWriter {
		return writerPinCount
	}
	return readerPinCount
}

// pinReservations counts the pins of the inodes with handles, and of the opens in progress.
type pinReservations struct{ pinCount atomic.Int64 }

// reservePins fails with errPinsExhausted. Otherwise the caller may use pinCount pins until it calls release.
func (r *pinReservations) reservePins(pinCount int64) (release func(), err error) {
	release = func() { r.pinCount.Add(-pinCount) }
	if r.pinCount.Add(pinCount) > maxReservedPinCount {
		release()
		return nil, errPinsExhausted
	}
	return release, nil
}

// setInodePins changes the reservation of n, which an open raises while it still has its own. It requires n's mutex.
func (r *pinReservations) setInodePins(n *kernelInode, pinCount int64) {
	r.pinCount.Add(pinCount - n.reservedPinCount)
	n.reservedPinCount = pinCount
}
