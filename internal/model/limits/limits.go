// Package limits states the bounds on requests. Clients and servers share them, so both refuse the same input.
package limits

import (
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
)

// Limits on names and files. Lengths and sizes are in bytes.
const (
	// MaxPathLength also bounds a symlink's target.
	MaxPathLength = 4096
	MaxNameLength = 255
	MaxPathDepth  = 256
	MaxFileSize   = 1 << 50

	MaxExtendedAttributeNameLength = 255
	// MaxExtendedAttributesSize bounds the sum of one file's attribute names and values.
	MaxExtendedAttributesSize = 128 << 10
)

// Limits that bound the time to apply one log entry.
const (
	MaxOperationsPerCommit = 10_000
	// MaxTransactionsPerCommit allows each file an ID for its family and for each generation of its rewrites.
	MaxTransactionsPerCommit = 16 * MaxOperationsPerCommit
	// MaxCommitSize bounds an encoded commit request.
	MaxCommitSize = 8 << 20
	// MaxImplicitEntriesPerCommit bounds the entries that a commit touches without naming them: the parent directories
	// that it creates, and the deleted entries that a restore merges into an existing directory.
	MaxImplicitEntriesPerCommit = 32_768
	// MaxStepsPerCommit bounds the sum of a commit's path components, the quotas and deleted entries that it examines,
	// and the size of the entries that it writes, in units of BytesPerStep.
	MaxStepsPerCommit = 1 << 19
	BytesPerStep      = 128
	// MaxCommitResultSize keeps the entries of a commit's result within one message.
	MaxCommitResultSize = 12 << 20

	MaxPinsPerLease = 32_768
	// MaxOpenTransactionsPerLease bounds the runs of open transactions between a lease's closed ones.
	MaxOpenTransactionsPerLease = 16_384
	// MaxTransactionsPerRenewal bounds each of a renewal's lists of received and abandoned transactions.
	MaxTransactionsPerRenewal = 16_384
)

// Limits on one lease's locked ranges.
const (
	MaxLocksPerFile  = 1024
	MaxLocksPerLease = 32_768
	// MaxPageLength bounds the entries in one page of a listing.
	MaxPageLength = 4096
)

// Limits on access rules.
const (
	MaxGrantsPerUser = 1024
	MaxQuotas        = 10_000

	// MaxSnapshotsPerDirectory applies to the snapshots of writers, and separately to those of readers.
	MaxSnapshotsPerDirectory = 4096
	MaxSnapshotSchedules     = 10_000
)

// Check returns errcode.LimitExceeded if value is above limit. The message calls the value quantity.
func Check[Number int | uint64](quantity string, value, limit Number) error {
	if value > limit {
		return errcode.LimitExceeded.Errorf("%s is %d, the limit is %d", quantity, value, limit)
	}
	return nil
}
