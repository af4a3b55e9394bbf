package session

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/settings"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

const (
	renewalsPerTTL = 3
	// earlyRenewalCount is the number of unreported closed transactions that triggers a renewal ahead of schedule,
	// which bounds the results that the catalog caches for a busy client.
	earlyRenewalCount = 1024
	// retriesPerTTL paces the background requests that fail although the catalog client has already retried them.
	retriesPerTTL = 50
	// During an upgrade, each new leader learns a client's release from its next renewal, for which finalizing waits.
	// Renewals are then upgradeRenewalInterval apart, plus upgradeRenewalDelayPerLease for each lease in the cluster.
	upgradeRenewalInterval      = 3 * time.Second
	upgradeRenewalDelayPerLease = 10 * time.Millisecond
)

// runRenewals keeps the leases alive until Close.
func (s *Session) runRenewals() {
	for {
		s.options.Scheduler.Wait(s.ctx, s.renewEarly, s.computeRenewalDelay())
		if s.ctx.Err() != nil || s.refreshing.Acquire(s.ctx) != nil {
			return
		}
		err := s.refreshLeases(s.ctx, false)
		s.refreshing.Release()
		if err != nil && s.ctx.Err() == nil {
			s.options.Logger.Warn("lease renewal failed", "error", err)
			s.waitBeforeRetry()
			s.renewEarly.Notify()
		}
	}
}

func (s *Session) computeRenewalDelay() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.leases) == 0 {
		return sched.NoTimeout
	}
	// The leases are renewed together, oldest first.
	return max(s.leases[0].renewalDeadline-s.options.Scheduler.Now(), 0)
}

func (s *Session) waitBeforeRetry() {
	s.mutex.Lock()
	delay := s.getLeaseTTL() / retriesPerTTL
	s.mutex.Unlock()
	s.options.Scheduler.Wait(s.ctx, nil, delay)
}

// refreshLeases renews every lease, opens one if new work or a pin needs it, and releases those that are drained. The
// caller holds the refreshing semaphore.
func (s *Session) refreshLeases(ctx context.Context, hasNewWork bool) error {
	// A drained lease may be all that protects a version that one of its calls returned. It is selected before the
	// renewals, so that its successor has pinned that version by the time of the release.
	drained := s.selectLeases((*lease).isDrained)
	for _, held := range s.selectLeases(func(*lease) bool { return true }) {
		if err := s.renewLease(ctx, held); err != nil {
			return err
		}
	}
	s.mutex.Lock()
	hasPins := len(s.pins) > 0
	needsLease := s.getCurrentLease() == nil && (hasNewWork || hasPins)
	s.mutex.Unlock()
	if needsLease {
		opened, err := s.openLease(ctx)
		if err == nil && hasPins {
			err = s.renewLease(ctx, opened)
		}
		if err != nil {
			return err
		}
	}
	for _, held := range drained {
		s.releaseLease(ctx, held)
	}
	return nil
}

func (s *Session) openLease(ctx context.Context) (*lease, error) {
	sentAt := readClocks(s.options.Scheduler)
	request := &protocol.ClientInfo{Host: s.options.Host}
	grant, err := catalogclient.Call(ctx, s.options.Catalog, protocol.OpenLease, request)
	if err == nil {
		err = feature.Decode(grant.FeatureLevel).CheckMinimum()
	}
	if err != nil {
		return nil, fmt.Errorf("open lease: %w", err)
	}
	opened := &lease{id: block.LeaseID(grant.Lease), token: grant.Token, callCounts: map[uint64]int{}}
	opened.nextTransaction, _ = opened.id.Transactions()
	opened.rolloverTransaction = opened.nextTransaction + block.TransactionID(s.options.RolloverCount)

	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.adoptGrant(opened, grant, sentAt)
	s.leases = append(s.leases, opened)
	if s.isRenewing {
		s.renewEarly.Notify()
	} else {
		s.isRenewing = true
		s.options.Scheduler.Go(s.runRenewals)
	}
	return opened, nil
}

// renewLease returns nil once the catalog has extended the lease, or has reported that it ended.
func (s *Session) renewLease(ctx context.Context, held *lease) error {
	for {
		sentAt := readClocks(s.options.Scheduler)
		request := s.composeRenewal(held)
		response, err := catalogclient.Call(ctx, s.options.Catalog, protocol.RenewLease, request)
		if errors.Is(err, errcode.LeaseExpired) {
			s.options.Logger.Warn("lease expired", "lease", held.id)
			s.dropLease(held)
			return nil
		}
		if err != nil {
			return fmt.Errorf("renew lease %d: %w", held.id, err)
		}
		if s.acknowledgeRenewal(held, request, response, sentAt) {
			return nil
		}
	}
}

// composeRenewal reads the observed epoch and the pins in one critical section. A version is pinned before the call
// that returned it ends, so every renewal protects it by one or the other.
func (s *Session) composeRenewal(held *lease) *protocol.RenewLeaseRequest {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	held.sequence++
	versions := slices.Sorted(maps.Keys(s.pins))
	checksums := make([]uint64, len(versions))
	for index, version := range versions {
		checksums[index] = s.pins[version].root.ComputeChecksum()
	}
	return &protocol.RenewLeaseRequest{
		Lease:                 uint64(held.id),
		Sequence:              held.sequence,
		ObservedEpoch:         held.computeObservedEpoch(),
		NextTransaction:       uint64(held.nextTransaction),
		PinnedVersions:        versions,
		PinChecksums:          checksums,
		ReceivedTransactions:  held.received[:min(len(held.received), limits.MaxTransactionsPerRenewal)],
		AbandonedTransactions: held.abandoned[:min(len(held.abandoned), limits.MaxTransactionsPerRenewal)],
	}
}

// acknowledgeRenewal reports whether the catalog applied the renewal.
func (s *Session) acknowledgeRenewal(
	held *lease, request *protocol.RenewLeaseRequest, response *protocol.RenewLeaseResponse, sentAt instant,
) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if response.Grant.GetObservedEpochTooOld() {
		// Insisting on this epoch would let the lease expire, which ends the protection of its calls too, along with
		// that of every pin and transaction.
		held.minimumEpoch = request.ObservedEpoch + 1
		held.epoch = max(held.epoch, response.Grant.Epoch)
		return false
	}
	s.adoptGrant(held, response.Grant, sentAt)
	held.received = held.received[len(request.ReceivedTransactions):]
	held.abandoned = held.abandoned[len(request.AbandonedTransactions):]
	if len(held.received)+len(held.abandoned) >= earlyRenewalCount {
		s.renewEarly.Notify()
	}
	for _, version := range response.RejectedPins {
		delete(s.pins, version)
	}
	return true
}

// adoptGrant records an extension that took effect at or after sentAt. The caller holds the mutex.
func (s *Session) adoptGrant(held *lease, grant *protocol.LeaseGrant, sentAt instant) {
	held.epoch = max(held.epoch, grant.GetEpoch())
	s.settings = settings.Decode(grant.GetSettings())
	s.level = feature.Decode(grant.GetFeatureLevel())
	s.options.SetWritable(grant.GetWritable())
	if s.options.ObserveSettings != nil {
		s.options.ObserveSettings(s.settings)
	}
	s.options.Catalog.ObserveClientCount(grant.GetLeaseCount())
	interval := s.getLeaseTTL() / renewalsPerTTL
	if s.level < feature.SupportedLevel {
		interval = min(interval, upgradeRenewalInterval+time.Duration(grant.GetLeaseCount())*upgradeRenewalDelayPerLease)
	}
	// Clients that start or reconnect together would renew together for ever. So each lease keeps its own phase.
	const oddMultiplier = 0x9e3779b97f4a7c15
	phase := time.Duration(uint64(held.id) * oddMultiplier % uint64(interval))
	interval -= (sentAt.monotonic%interval + interval + phase) % interval
	held.renewalDeadline = sentAt.monotonic + interval
	held.confirmedAt = sentAt
	held.isSuspect = false
}

func (s *Session) releaseLease(ctx context.Context, held *lease) {
	s.dropLease(held)
	request := &protocol.ReleaseLeaseRequest{Lease: uint64(held.id)}
	if _, err := catalogclient.Call(ctx, s.options.Catalog, protocol.ReleaseLease, request); err != nil {
		s.options.Logger.Warn("lease was not released and will expire", "lease", held.id, "error", err)
	}
}

func (s *Session) dropLease(held *lease) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	held.hasEnded = true
	s.leases = slices.DeleteFunc(s.leases, func(other *lease) bool { return other == held })
}
