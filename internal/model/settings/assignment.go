package settings

import (
	"fmt"
	"math/bits"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/units"
)

// Assignment is one setting as users read and type it.
type Assignment = struct{ Name, Value string }

const (
	blockSizeName         = "block_size"
	userMetadataLimitName = "user_metadata_limit"
	userLeaseLimitName    = "user_lease_limit"
	// These are settings of feature level 3.
	DirectTransferSizeName  = "direct_transfer_size"
	RetainedQuotaFactorName = "retained_quota_factor"
	ReaderSnapshotLimitName = "reader_snapshot_limit"
)

type durationField struct {
	name  string
	value *time.Duration
}

func (s *Settings) listDurations() []durationField {
	return []durationField{
		{"epoch_interval", &s.EpochInterval},
		{"lease_ttl", &s.LeaseTTL},
		{"retention", &s.Retention},
		{"grace_period", &s.GracePeriod},
		{"cycle_interval", &s.CycleInterval},
		{"repair_delay", &s.RepairDelay},
		{"scrub_interval", &s.ScrubInterval},
	}
}

// List returns every setting, with values that New accepts.
func (s Settings) List() []Assignment {
	assignments := []Assignment{{blockSizeName, formatExactSize(uint64(s.BlockSize))}}
	for _, field := range s.listDurations() {
		assignments = append(assignments, Assignment{field.name, units.FormatDuration(*field.value)})
	}
	return append(assignments, Assignment{userMetadataLimitName, formatExactSize(s.UserMetadataLimit)},
		Assignment{userLeaseLimitName, strconv.FormatUint(s.UserLeaseLimit, 10)},
		Assignment{DirectTransferSizeName, formatExactSize(uint64(s.DirectTransferSize))},
		Assignment{RetainedQuotaFactorName, strconv.FormatUint(s.RetainedQuotaFactor, 10)},
		Assignment{ReaderSnapshotLimitName, formatExactSize(s.ReaderSnapshotLimit)})
}

func formatExactSize(size uint64) string {
	unitNames := []string{"B", "KiB", "MiB", "GiB", "TiB"}
	index := min(bits.TrailingZeros64(size)/10, len(unitNames)-1)
	return fmt.Sprint(size>>(10*index), unitNames[index])
}

// New returns the settings of a new cluster: the defaults with the NAME=VALUE assignments applied.
func New(assignments []string) (Settings, error) {
	if err := CheckUnits(assignments); err != nil {
		return Settings{}, err
	}
	initial, err := Default().applyAssignments(assignments)
	if err != nil {
		return initial, err
	}
	return initial, initial.CheckReclamationDelay()
}

// CheckUnits refuses the ambiguous durations in assignments. It precedes a proposal, because Update must accept them in
// the log entries of v0.1.0.
func CheckUnits(assignments []string) error {
	for _, assignment := range assignments {
		name, value, _ := strings.Cut(assignment, "=")
		isDuration := slices.ContainsFunc(new(Settings).listDurations(), func(field durationField) bool {
			return field.name == normalizeName(name)
		})
		if err := units.CheckDurationUnits(value); err != nil && isDuration {
			return fmt.Errorf("setting %q: %w", name, err)
		}
	}
	return nil
}

// FindUserLimit returns the name of a limit per user that assignments set, or "". Feature level 1 has none.
func FindUserLimit(assignments []string) string {
	for _, assignment := range assignments {
		name, _, _ := strings.Cut(assignment, "=")
		if name = normalizeName(name); name == userMetadataLimitName || name == userLeaseLimitName {
			return name
		}
	}
	return ""
}

// HasName reports whether one of assignments sets the named setting.
func HasName(assignments []string, name string) bool {
	return slices.ContainsFunc(assignments, func(assignment string) bool {
		assigned, _, _ := strings.Cut(assignment, "=")
		return normalizeName(assigned) == name
	})
}

func normalizeName(name string) string { return strings.ToLower(strings.TrimSpace(name)) }

// Update returns the settings of an existing cluster with the NAME=VALUE assignments applied.
func (s Settings) Update(assignments []string) (Settings, error) {
	updated, err := s.applyAssignments(assignments)
	if err == nil && updated.EpochInterval != s.EpochInterval {
		return Settings{}, errcode.InvalidArgument.Errorf(
			"epoch_interval=%s was fixed when the cluster was created and cannot change", s.EpochInterval)
	}
	return updated, err
}

func (s Settings) applyAssignments(assignments []string) (Settings, error) {
	for _, assignment := range assignments {
		name, value, ok := strings.Cut(assignment, "=")
		if !ok {
			return Settings{}, errcode.InvalidArgument.Errorf("setting %q must have the form NAME=VALUE", assignment)
		}
		if err := s.setValue(normalizeName(name), value); err != nil {
			return Settings{}, fmt.Errorf("setting %q: %w", name, err)
		}
	}
	return s, s.validate()
}

func (s *Settings) setValue(name, value string) error {
	switch name {
	case blockSizeName:
		size, err := units.ParseSize(value)
		s.BlockSize = int(size)
		return err
	case DirectTransferSizeName:
		size, err := units.ParseSize(value)
		s.DirectTransferSize = int(size)
		return err
	case userMetadataLimitName:
		size, err := units.ParseSize(value)
		s.UserMetadataLimit = uint64(size)
		return err
	case ReaderSnapshotLimitName:
		size, err := units.ParseSize(value)
		s.ReaderSnapshotLimit = uint64(size)
		return err
	case RetainedQuotaFactorName:
		factor, err := strconv.ParseUint(strings.TrimSpace(value), 10, 32)
		if err != nil || factor == 0 {
			return errcode.InvalidArgument.Errorf("%q is not a whole number above 0, such as 5", value)
		}
		s.RetainedQuotaFactor = factor
		return nil
	case userLeaseLimitName:
		count, err := strconv.ParseUint(strings.TrimSpace(value), 10, 32)
		if err != nil {
			return errcode.InvalidArgument.Errorf("%q is not a count, such as 100000", value)
		}
		s.UserLeaseLimit = count
		return nil
	}
	names := []string{blockSizeName}
	for _, field := range s.listDurations() {
		if field.name == name {
			duration, err := units.ParseLoggedDuration(value)
			if duration > maximumDuration {
				return errcode.InvalidArgument.Errorf("%q exceeds the limit of %s", value, units.FormatDuration(maximumDuration))
			}
			*field.value = duration
			return err
		}
		names = append(names, field.name)
	}
	names = append(names, userMetadataLimitName, userLeaseLimitName, DirectTransferSizeName, RetainedQuotaFactorName,
		ReaderSnapshotLimitName)
	return errcode.InvalidArgument.Errorf("unknown name, expected one of %s", strings.Join(names, ", "))
}
