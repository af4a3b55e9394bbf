package gc

import (
	"context"

	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// RecordVerification lets the operator resume garbage collection after a restore.
func (s *Service) RecordVerification(ctx context.Context) error {
	_, err := s.handleRecordVerification(ctx, &protocol.Empty{})
	return err
}
