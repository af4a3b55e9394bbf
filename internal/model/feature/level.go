// Package feature defines the feature levels, by which formats change on a running cluster.
//
// Nothing above the cluster's level is proposed or written: no command, field, tree node or record. The level only
// rises, so a stale copy of it is safe to act on.
package feature

import "github.com/timbrel-animation/cowstore/internal/base/errcode"

// Level selects the formats and the behaviour of log entries.
type Level uint32

const (
	// Level1 is the level of v0.1.0.
	Level1 Level = 1
	// Level2 is the level of v0.2.0 and v0.3.0.
	Level2 Level = 2
	// Level3 is the level of v0.4.0.
	Level3 Level = 3
	// MinLevel is the lowest level at which this release runs. It still reads the formats and log entries of Level1.
	MinLevel = Level2
	// SupportedLevel is the highest level of this release, and the level of a new cluster.
	SupportedLevel = Level3
)

// Decode converts a stored or transmitted level. v0.1.0 has no such field, so 0 means Level1.
func Decode(encoded uint32) Level { return max(Level(encoded), Level1) }

// Encode is the inverse of Decode. Level1 becomes an absent field, as in the messages of v0.1.0.
func (l Level) Encode() uint32 {
	if l == Level1 {
		return 0
	}
	return uint32(l)
}

// IsSupported reports whether this release reads the formats whose version is l.
func (l Level) IsSupported() bool { return l >= Level1 && l <= SupportedLevel }

// CheckMinimum returns errcode.UnsupportedVersion if a cluster of level l must be migrated.
func (l Level) CheckMinimum() error {
	if l >= MinLevel {
		return nil
	}
	return errcode.UnsupportedVersion.Errorf("the catalog is at feature level %d, at which this release does not run: "+
		"stop every node, and run `cowstore upgrade migrate --dir DIRECTORY`", l)
}

// Require returns errcode.UnsupportedVersion if l is below required. The message calls the feature subject.
func (l Level) Require(required Level, subject string) error {
	if l >= required {
		return nil
	}
	return errcode.UnsupportedVersion.Errorf("%s requires feature level %d, and the cluster is at level %d: "+
		"upgrade every node and client, then run `cowstore upgrade finalize`", subject, required, l)
}
