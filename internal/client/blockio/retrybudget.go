package blockio

import "sync"

const (
	// A client may duplicate retryBurst slow requests of each kind, and then one for this many that succeed.
	retryBurst     = 4
	getsPerHedge   = 20
	putsPerRewrite = 50
	// With no token left, a slow request is still duplicated after this many times the usual delay.
	exhaustedBudgetFactor = 8
)

// retryBudget is a token bucket that bounds the load that duplicates of slow requests add to a saturated cluster.
type retryBudget struct {
	successesPerToken int

	mutex sync.Mutex
	// deficit is the number of successes that refill the bucket.
	deficit int
}

func (b *retryBudget) recordSuccess() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.deficit = max(0, b.deficit-1)
}

func (b *retryBudget) takeToken() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.deficit > (retryBurst-1)*b.successesPerToken {
		return false
	}
	b.deficit += b.successesPerToken
	return true
}
