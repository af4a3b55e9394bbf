package limits

import "cmp"

// CheckLockCounts checks the numbers of ranges that one lease has locked on one file, and on all files.
func CheckLockCounts(fileRangeCount, totalRangeCount int) error {
	return cmp.Or(Check("number of one client's locks", totalRangeCount, MaxLocksPerLease),
		Check("number of one client's locks on a file", fileRangeCount, MaxLocksPerFile))
}
