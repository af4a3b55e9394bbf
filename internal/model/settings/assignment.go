package settings

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/units"
)

// Assignment is one setting as users read and type it.
type Assignment = struct{ Name, Value string }

const blockSizeName = "block_size"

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
	assignments := []Assignment{{blockSizeName, formatBlockSize(s.BlockSize)}}
	for _, field := range s.listDurations() {
		assignments = append(assignments, Assignment{field.name, units.FormatDuration(*field.value)})
	}
	return assignments
}

func formatBlockSize(size int) string {
	if size >= 1<<20 {
		return fmt.Sprintf("%dMiB", size>>20)
	}
	return fmt.Sprintf("%dKiB", size>>10)
}

// New returns the settings of a new cluster: the defaults with the NAME=VALUE assignments applied.
func New(assignments []string) (Settings, error) {
	if err := CheckUnits(assignments); err != nil {
		return Settings{}, err
	}
	return Default().applyAssignments(assignments)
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
	if name == blockSizeName {
		size, err := units.ParseSize(value)
		s.BlockSize = int(size)
		return err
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
	return errcode.InvalidArgument.Errorf("unknown name, expected one of %s", strings.Join(names, ", "))
}
