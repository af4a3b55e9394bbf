package protocol

// A position identifies one record of the change log: the revision of its commit, then its index within that commit.
const (
	recordIndexBitCount = 16
	lastRecordIndex     = 1<<recordIndexBitCount - 1
	// MaxChangeRevision is the highest revision that a position can hold.
	MaxChangeRevision = 1<<(64-recordIndexBitCount) - 2
)

// NewChangePosition returns the position of the record of revision that has recordIndex.
func NewChangePosition(revision, recordIndex uint64) uint64 {
	return revision<<recordIndexBitCount | recordIndex
}

// GetRevisionEnd returns the position that follows every record of revision, and precedes those of later ones.
func GetRevisionEnd(revision uint64) uint64 { return NewChangePosition(revision, lastRecordIndex) }

// GetChangeRevision returns the revision of position.
func GetChangeRevision(position uint64) uint64 { return position >> recordIndexBitCount }

// IsRevisionEnd reports whether position is a result of GetRevisionEnd.
func IsRevisionEnd(position uint64) bool { return position&lastRecordIndex == lastRecordIndex }
