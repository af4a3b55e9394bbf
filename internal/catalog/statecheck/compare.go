package statecheck

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	// The pause between comparisons is the longest of intervalEpochCount epochs, minInterval, and pauseFactor times the
	// leader's hashing time, which limits hashing to 1% of a core.
	intervalEpochCount = 6
	minInterval        = 2 * time.Second
	pauseFactor        = 100
	// copyPauseFactor and minInterval apply while the comparisons confirm a copied state, because garbage collection
	// needs every replica until then.
	copyPauseFactor = 8
	// maxHashingTime keeps a stall of the process from being multiplied by pauseFactor.
	maxHashingTime = 3 * time.Second

	requestTimeout = 20 * time.Second
	// A follower applies an entry later than the leader, so a request is repeated for retryTimeout.
	retryTimeout = 2 * time.Second
	// confirmationHedgeDelay is what a slow follower can add to the confirmation of a garbage collection input.
	confirmationHedgeDelay = 500 * time.Millisecond
)

var backoff = sched.Backoff{Initial: 10 * time.Millisecond, Limit: time.Second}

// RunLeader compares one range after another until ctx ends.
func (s *Service) RunLeader(ctx context.Context) {
	defer s.results.Store(nil)
	var startKey []byte
	interval := minInterval
	_ = s.options.Database.ReadLocal(func(reader state.Reader) error { // After an error, the defaults apply.
		startKey = cursorTable.Get(reader, cursorKey).GetStartKey()
		interval = max(intervalEpochCount*s.options.GetSettings(reader).EpochInterval, minInterval)
		return nil
	})
	interval = cmp.Or(s.options.Interval, interval)
	for pause := minInterval; sched.Sleep(ctx, s.options.Scheduler, pause) == nil; {
		nextKey, hashingTime, hasConfirmedCopy := s.compareRange(ctx, startKey)
		startKey, pause = nextKey, max(interval, pauseFactor*hashingTime)
		if hasConfirmedCopy {
			pause = min(pause, max(minInterval, copyPauseFactor*hashingTime))
		}
	}
}

// compareRange compares the range at startKey, and returns where the next comparison starts. A range is repeated until
// a majority agrees and no replica is known to differ, so a mismatch is reported until it has been repaired.
func (s *Service) compareRange(
	ctx context.Context, startKey []byte,
) (nextKey []byte, hashingTime time.Duration, hasConfirmedCopy bool) {
	replicas := s.listReplicas()
	hashes := make([]*protocol.StateHash, len(replicas))
	// After any error, a hash stays nil, which makes its replica's result Unknown.
	compared, err := checkpointCommand.Propose(ctx, s.options.Database, &protocol.StateRange{StartKey: startKey})
	if err == nil {
		scheduler := s.options.Scheduler
		group := sched.NewGroup(scheduler, 0)
		for index, replica := range replicas {
			group.Go(func() error {
				if start := scheduler.Now(); replica.Name == s.options.Name {
					hashes[index], _ = s.hashState(ctx, compared)
					hashingTime = min(scheduler.Now()-start, maxHashingTime)
				} else {
					hashes[index] = requestHash(ctx, s, protocol.HashState, replica, compared)
				}
				return nil
			})
		}
		_ = group.Wait() // The tasks return no errors.
		hasConfirmedCopy = s.reportAgreement(ctx, compared, replicas, hashes)
	}
	agreed := s.recordResults(replicas, hashes)
	if agreed == nil {
		s.reportDivergence(ctx, compared, replicas, hashes)
		return startKey, hashingTime, false
	}
	if len(agreed.NextKey) == 0 {
		s.passCount.Add(1)
	}
	return agreed.NextKey, hashingTime, hasConfirmedCopy
}

// recordResults returns the majority's hash, or nil if there is none or a replica has a mismatch.
func (s *Service) recordResults(replicas []*protocol.NodeStatus, hashes []*protocol.StateHash) *protocol.StateHash {
	results, hasMismatch := map[string]replicaResult{}, false
	var agreed *protocol.StateHash
	for index, replica := range replicas {
		previous, result := s.getResult(replica.Name), classifyHash(hashes[index], hashes)
		switch {
		case result == Match:
			agreed = hashes[index]
		case result == Unknown && isMismatch(previous):
			result = previous
		case isMismatch(result) && result != previous:
			s.options.Logger.Error("catalog replicas differ in state", "replica", replica.Name, "result", result)
		}
		results[replica.Name] = replicaResult{result, hashes[index].GetHasQuarantinedState()}
		hasMismatch = hasMismatch || isMismatch(result)
	}
	s.results.Store(&results)
	if hasMismatch {
		return nil
	}
	return agreed
}

// classifyHash returns the result of the replica with hash.
// hashes has one element for each replica, nil if it did not answer.
func classifyHash(hash *protocol.StateHash, hashes []*protocol.StateHash) string {
	if hash == nil {
		return Unknown
	}
	countByDigest, commonest := map[string]int{}, hash
	for _, other := range hashes {
		if other != nil {
			countByDigest[string(other.Digest)]++
			if countByDigest[string(other.Digest)] > countByDigest[string(commonest.Digest)] {
				commonest = other
			}
		}
	}
	// A majority that consists of one replica and its copies outvotes nobody.
	isDecided := countByDigest[string(commonest.Digest)] > len(hashes)/2 &&
		(len(countByDigest) == 1 || isConfirmed(commonest, hashes))
	switch {
	case isDecided && bytes.Equal(hash.Digest, commonest.Digest):
		return Match
	case isDecided:
		return Divergent
	case len(countByDigest) > 1:
		return Disputed
	}
	return Unknown
}

// requestHash returns nil if the replica is down, or does not catch up in time.
func requestHash[Request any](
	ctx context.Context,
	s *Service,
	method rpc.Method[Request, protocol.StateHash],
	replica *protocol.NodeStatus,
	request *Request,
) *protocol.StateHash {
	if !replica.Up || ctx.Err() != nil {
		return nil
	}
	ctx, cancel := s.options.Scheduler.WithTimeout(ctx, requestTimeout)
	defer cancel()
	var hash *protocol.StateHash
	backoff.Retry(ctx, s.options.Scheduler, retryTimeout, func() bool {
		var err error
		hash, err = method.Call(ctx, s.options.Caller, replica.Address, request)
		return err == nil
	})
	return hash
}

// selectFollower returns the name of each current follower in turn, or "" if there is none.
func (s *Service) selectFollower(replicas []*protocol.NodeStatus) string {
	followers := slices.DeleteFunc(slices.Clone(replicas), func(replica *protocol.NodeStatus) bool {
		return !replica.Current || replica.Name == s.options.Name
	})
	if len(followers) == 0 {
		return ""
	}
	return followers[s.selectionCount.Add(1)%uint64(len(followers))].Name
}

// ConfirmGCInput returns nil once two replicas that are not unconfirmed copies, or all replicas, have derived the
// expected hash for input. It returns errcode.Corrupt if the states differ, and errcode.Unavailable if too few replicas
// answer. A learner that is down does not count. It is called on the leader.
func (s *Service) ConfirmGCInput(ctx context.Context, input *protocol.GCInput, expected *protocol.StateHash) error {
	replicas := slices.DeleteFunc(s.listReplicas(), func(replica *protocol.NodeStatus) bool {
		return !replica.Up && s.options.IsLearner != nil && s.options.IsLearner(replica.Name)
	})
	if isMismatch(s.getResult(s.options.Name)) {
		return errcode.Corrupt.Errorf("the state of catalog leader %s differs from another replica's: see `cowstore status`",
			s.options.Name)
	}
	if len(replicas) <= 1 {
		return nil
	}
	// Each hash costs as much as the leader's scan, so the other followers are asked only if the first does not suffice.
	firstName, firstDone := s.selectFollower(replicas), make(chan struct{})
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	input.IncludesCopyFlag = true
	var mutex sync.Mutex // guards hashes
	hashes, group := make([]*protocol.StateHash, len(replicas)), sched.NewGroup(s.options.Scheduler, 0)
	for index, replica := range replicas {
		group.Go(func() error {
			hash := &protocol.StateHash{Digest: expected.Digest, IsUnconfirmedCopy: s.options.Database.IsUnconfirmedCopy()}
			if replica.Name == firstName {
				defer close(firstDone)
			} else if replica.Name != s.options.Name && firstName != "" {
				s.options.Scheduler.Wait(ctx, firstDone, confirmationHedgeDelay)
			}
			if replica.Name != s.options.Name {
				hash = requestHash(ctx, s, protocol.HashGCInput, replica, input)
			}
			mutex.Lock()
			hashes[index] = hash
			isComplete := isConfirmed(expected, hashes)
			mutex.Unlock()
			if isComplete {
				cancel()
			}
			return nil
		})
	}
	_ = group.Wait() // The tasks return no errors.
	isDifferent := func(hash *protocol.StateHash) bool { return hash != nil && !bytes.Equal(hash.Digest, expected.Digest) }
	switch {
	case isConfirmed(expected, hashes):
		return nil
	case slices.ContainsFunc(hashes, isDifferent):
		return errcode.Corrupt.Errorf("the garbage collection input of catalog leader %s differs from another replica's",
			s.options.Name)
	}
	return errcode.Unavailable.Errorf("no independent catalog replica confirms the garbage collection input of "+
		"leader %s: start every replica, or remove those that will not return", s.options.Name)
}
