package statecheck

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// isConfirmed reports whether two replicas have derived hash independently, or no replica can contradict it.
// hashes has one element for each replica, nil if it did not answer.
func isConfirmed(hash *protocol.StateHash, hashes []*protocol.StateHash) bool {
	equalCount, independentCount := 0, 0
	for _, other := range hashes {
		if other != nil && bytes.Equal(other.Digest, hash.Digest) {
			if equalCount++; !other.IsUnconfirmedCopy {
				independentCount++
			}
		}
	}
	return independentCount > 1 || equalCount == len(hashes)
}

// reportAgreement tells each unconfirmed copy whose hash is confirmed. The next pass repeats a lost report.
func (s *Service) reportAgreement(
	ctx context.Context, compared *protocol.StateRange, replicas []*protocol.NodeStatus, hashes []*protocol.StateHash,
) (isAccepted bool) {
	for index, hash := range hashes {
		if hash.GetIsUnconfirmedCopy() && isConfirmed(hash, hashes) {
			callContext, cancel := s.options.Scheduler.WithTimeout(ctx, retryTimeout)
			_, err := protocol.ReportAgreement.Call(callContext, s.options.Caller, replicas[index].Address,
				&protocol.AgreedRange{Index: compared.Index, StartKey: compared.StartKey, NextKey: hash.NextKey})
			isAccepted = isAccepted || err == nil
			cancel()
		}
	}
	return isAccepted
}

func (s *Service) handleAgreement(_ context.Context, agreed *protocol.AgreedRange) (*protocol.Empty, error) {
	copyIndex := s.options.Machine.GetCopyIndex()
	if copyIndex != 0 && agreed.Index > copyIndex && s.coverage.addRange(copyIndex, agreed) {
		return nil, s.options.Machine.ConfirmCopy(copyIndex)
	}
	return &protocol.Empty{}, nil
}

// copyCoverage is the part of this replica's unconfirmed copy that has been confirmed since the process started.
type copyCoverage struct {
	mutex     sync.Mutex
	copyIndex uint64
	// ranges ascend, and none touches the next.
	ranges []*protocol.AgreedRange
}

// addRange reports whether the ranges cover every key.
func (c *copyCoverage) addRange(copyIndex uint64, added *protocol.AgreedRange) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if copyIndex != c.copyIndex {
		c.copyIndex, c.ranges = copyIndex, nil
	}
	sorted := slices.SortedFunc(slices.Values(append(c.ranges, added)), func(left, right *protocol.AgreedRange) int {
		return bytes.Compare(left.StartKey, right.StartKey)
	})
	c.ranges = []*protocol.AgreedRange{sorted[0]}
	for _, next := range sorted[1:] {
		switch last := c.ranges[len(c.ranges)-1]; {
		case len(last.NextKey) == 0:
		case bytes.Compare(next.StartKey, last.NextKey) > 0:
			c.ranges = append(c.ranges, next)
		case len(next.NextKey) == 0 || bytes.Compare(next.NextKey, last.NextKey) > 0:
			last.NextKey = next.NextKey
		}
	}
	return len(c.ranges[0].StartKey) == 0 && len(c.ranges[0].NextKey) == 0
}
