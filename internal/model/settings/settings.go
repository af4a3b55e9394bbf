// Package settings defines the cluster-wide parameters and the timers that derive from them.
package settings

import (
	"cmp"
	"fmt"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/units"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	minimumEpochInterval = 100 * time.Millisecond
	// reclamationDeadline is promise 4. sweepAllowance is the part of it that is kept for the sweep itself.
	reclamationDeadline = 24 * time.Hour
	sweepAllowance      = time.Hour
	// maximumDuration keeps sums of settings far from overflow.
	maximumDuration = 20 * 365 * 24 * time.Hour

	defaultUserMetadataLimit   = 64 << 30
	defaultUserLeaseLimit      = 100_000
	defaultRetainedQuotaFactor = 5
	defaultReaderSnapshotLimit = 10 << 40
	// At defaultDirectTransferSize, a proxy's hop takes about as much CPU time as a handshake.
	defaultDirectTransferSize = 512 << 10
	// MaxDirectTransferSize bounds the data of one request to a proxy.
	MaxDirectTransferSize = 16 << 20
)

// Settings are stored in the catalog. docs/reference/configuration.md describes each one.
type Settings struct {
	BlockSize     int
	EpochInterval time.Duration
	LeaseTTL      time.Duration
	Retention     time.Duration
	GracePeriod   time.Duration
	CycleInterval time.Duration
	RepairDelay   time.Duration
	ScrubInterval time.Duration

	UserMetadataLimit uint64
	UserLeaseLimit    uint64

	DirectTransferSize  int
	RetainedQuotaFactor uint64
	ReaderSnapshotLimit uint64
}

// Default returns the settings of a production cluster.
func Default() Settings {
	return Settings{
		BlockSize:     4 << 20,
		EpochInterval: 10 * time.Second,
		LeaseTTL:      15 * time.Minute,
		Retention:     6 * time.Hour,
		GracePeriod:   time.Hour,
		CycleInterval: 2 * time.Hour,
		RepairDelay:   3 * time.Hour,
		ScrubInterval: 14 * 24 * time.Hour,

		UserMetadataLimit: defaultUserMetadataLimit,
		UserLeaseLimit:    defaultUserLeaseLimit,

		DirectTransferSize:  defaultDirectTransferSize,
		RetainedQuotaFactor: defaultRetainedQuotaFactor,
		ReaderSnapshotLimit: defaultReaderSnapshotLimit,
	}
}

// Decode is the inverse of Settings.Encode.
func Decode(message *protocol.Settings) Settings {
	return Settings{
		BlockSize:     int(message.GetBlockSize()),
		EpochInterval: time.Duration(message.GetEpochInterval()),
		LeaseTTL:      time.Duration(message.GetLeaseTtl()),
		Retention:     time.Duration(message.GetRetention()),
		GracePeriod:   time.Duration(message.GetGracePeriod()),
		CycleInterval: time.Duration(message.GetCycleInterval()),
		RepairDelay:   time.Duration(message.GetRepairDelay()),
		ScrubInterval: time.Duration(message.GetScrubInterval()),

		UserMetadataLimit: cmp.Or(message.GetUserMetadataLimit(), defaultUserMetadataLimit),
		UserLeaseLimit:    cmp.Or(message.GetUserLeaseLimit(), defaultUserLeaseLimit),

		DirectTransferSize:  int(cmp.Or(message.GetDirectTransferSize(), defaultDirectTransferSize)),
		RetainedQuotaFactor: cmp.Or(message.GetRetainedQuotaFactor(), defaultRetainedQuotaFactor),
		ReaderSnapshotLimit: cmp.Or(message.GetReaderSnapshotLimit(), defaultReaderSnapshotLimit),
	}
}

// Encode returns the stored and transmitted form of s.
func (s Settings) Encode() *protocol.Settings {
	return &protocol.Settings{
		BlockSize:     uint32(s.BlockSize),
		EpochInterval: int64(s.EpochInterval),
		LeaseTtl:      int64(s.LeaseTTL),
		Retention:     int64(s.Retention),
		GracePeriod:   int64(s.GracePeriod),
		CycleInterval: int64(s.CycleInterval),
		RepairDelay:   int64(s.RepairDelay),
		ScrubInterval: int64(s.ScrubInterval),

		UserMetadataLimit: omitDefault(s.UserMetadataLimit, defaultUserMetadataLimit),
		UserLeaseLimit:    omitDefault(s.UserLeaseLimit, defaultUserLeaseLimit),

		DirectTransferSize:  omitDefault(uint64(s.DirectTransferSize), defaultDirectTransferSize),
		RetainedQuotaFactor: omitDefault(s.RetainedQuotaFactor, defaultRetainedQuotaFactor),
		ReaderSnapshotLimit: omitDefault(s.ReaderSnapshotLimit, defaultReaderSnapshotLimit),
	}
}

func omitDefault(value, defaultValue uint64) uint64 {
	if value == defaultValue {
		return 0
	}
	return value
}

// CountEpochs converts duration to whole epochs, rounding up.
func (s Settings) CountEpochs(duration time.Duration) uint64 {
	return uint64((duration + s.EpochInterval - 1) / s.EpochInterval)
}

// HasElapsed reports whether duration has certainly passed since an event in startEpoch. The event may have been at
// the very end of startEpoch, so that epoch does not count (R3).
func (s Settings) HasElapsed(duration time.Duration, startEpoch, currentEpoch uint64) bool {
	return currentEpoch > startEpoch+s.CountEpochs(duration)
}

// PollInterval is the default period of block server heartbeats.
func (s Settings) PollInterval() time.Duration {
	return min(max(s.EpochInterval/2, minimumEpochInterval), 500*time.Millisecond)
}

func (s Settings) validate() error {
	invalid := errcode.InvalidArgument.Errorf
	switch {
	case s.BlockSize < block.MinSize || s.BlockSize > block.MaxSize || s.BlockSize&(s.BlockSize-1) != 0:
		return invalid("block_size=%d must be a power of two from 4KiB to 16MiB, such as 64KiB or 4MiB", s.BlockSize)
	case s.EpochInterval < minimumEpochInterval:
		return invalid("epoch_interval=%s must be at least %s", s.EpochInterval, minimumEpochInterval)
	case s.LeaseTTL == 0 || s.CycleInterval == 0 || s.ScrubInterval == 0:
		return invalid("lease_ttl=%s, cycle_interval=%s and scrub_interval=%s must all be above 0",
			s.LeaseTTL, s.CycleInterval, s.ScrubInterval)
	case s.UserMetadataLimit == 0 || s.UserLeaseLimit == 0:
		return invalid("user_metadata_limit=%d and user_lease_limit=%d must both be above 0",
			s.UserMetadataLimit, s.UserLeaseLimit)
	case s.ReaderSnapshotLimit == 0:
		return invalid("reader_snapshot_limit=0 must be above 0")
	case s.DirectTransferSize < 1 || s.DirectTransferSize > MaxDirectTransferSize:
		return invalid("direct_transfer_size=%d must be from 1B to 16MiB", s.DirectTransferSize)
	}
	return s.checkDelay(s.CycleInterval, "cycle_interval")
}

// cyclesPerGracePeriod leaves room below the limit of 16 pending cycles, at which they would begin in bursts.
const cyclesPerGracePeriod = 14

// GetCycleSpacing returns the time between the starts of periodic GC cycles.
func (s Settings) GetCycleSpacing() time.Duration {
	return max(s.CycleInterval, s.GracePeriod/cyclesPerGracePeriod)
}

// CheckReclamationDelay precedes a proposal, because Update must accept what earlier releases have logged.
func (s Settings) CheckReclamationDelay() error {
	return s.checkDelay(s.GetCycleSpacing(), fmt.Sprintf("max(cycle_interval, grace_period / %d)", cyclesPerGracePeriod))
}

// CountSpareCycles returns how many more GC cycles deleted space may wait, and still return within 24 hours of the
// end of its retention.
func (s Settings) CountSpareCycles() uint64 {
	spacing := time.Duration(s.CountEpochs(s.GetCycleSpacing())+1) * s.EpochInterval
	return uint64(max(reclamationDeadline-sweepAllowance-s.computeDelay(s.GetCycleSpacing()), 0) / spacing)
}

// computeDelay returns the time from the end of a version's retention to the release of a cycle that frees it.
func (s Settings) computeDelay(spacing time.Duration) (delay time.Duration) {
	for _, step := range []time.Duration{0, s.LeaseTTL, s.LeaseTTL, spacing, s.GracePeriod} {
		delay += time.Duration(s.CountEpochs(step)+1) * s.EpochInterval
	}
	return delay
}

func (s Settings) checkDelay(spacing time.Duration, spacingName string) error {
	delay := s.computeDelay(spacing)
	if limit := reclamationDeadline - sweepAllowance; delay > limit {
		return errcode.InvalidArgument.Errorf("2 x lease_ttl + %s + grace_period is %s in whole epochs, and deleted "+
			"space must return within 24 hours: lower them to a total of %s",
			spacingName, units.FormatDuration(delay), units.FormatDuration(limit))
	}
	return nil
}
