package session

import (
	"context"
	"errors"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
)

// ExplainError returns errcode.LeaseExpired in place of err if err reports missing blocks and the reason is that the
// version was collected. It accepts a nil Pin.
func (p *Pin) ExplainError(ctx context.Context, err error) error {
	if p == nil || !errors.Is(err, errcode.Corrupt) {
		return err
	}
	return p.session.explainMissingBlocks(ctx, err, p.isLost, errcode.LeaseExpired.Errorf(
		"version %d of %q was collected after the client's lease expired: open the file again", p.File.Version, p.File.Path))
}

// ExplainError is Pin.ExplainError for a file under construction, which consists of the transaction's own blocks and
// those of base. base may be nil. It is safe for concurrent use.
func (t *Transaction) ExplainError(ctx context.Context, base *Pin, err error) error {
	if errors.Is(err, errcode.Aborted) {
		// A store refuses the blocks of a closed transaction. The session may not have noticed the expiry yet.
		if leaseError := t.CheckLease(ctx); leaseError != nil {
			return leaseError
		}
		if t.session.SendPins(ctx) == nil && t.hasLeaseEnded() {
			return t.newExpiryError()
		}
	}
	if err = base.ExplainError(ctx, err); !errors.Is(err, errcode.Corrupt) {
		return err
	}
	return t.session.explainMissingBlocks(ctx, err, t.mayBeClosed, errcode.LeaseExpired.Errorf(
		"the blocks of transaction %d were collected after it closed or its lease expired: write the file again", t.ID))
}

// explainMissingBlocks returns expiryError if the blocks had lost their protection. It returns err, which reports data
// loss, only if the catalog confirms that they had not.
func (s *Session) explainMissingBlocks(
	ctx context.Context, err error, hasLostProtection func() bool, expiryError error,
) error {
	// The session may not have noticed the expiry yet.
	switch refreshError := s.SendPins(ctx); {
	case errors.Is(refreshError, errClosed):
		return errClosed
	case hasLostProtection():
		return expiryError
	case refreshError != nil:
		return errcode.Unavailable.Errorf("%s; the client's lease may have expired: %s", err.Error(), refreshError.Error())
	}
	return err
}
