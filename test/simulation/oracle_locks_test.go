package simulation

import (
	"errors"
	"time"

	"github.com/timbrel-animation/cowstore"
)

// minLapseSilence is half the silence after which a shared lock lapses. The oracle sees the end of each report and the
// catalog counts from its start, so that silence spans up to two gaps.
const minLapseSilence = 30 * time.Second

// lockOracle checks whole-file locks from the clients' side, without the catalog's lock tables.
type lockOracle struct {
	*oracle
	holds []*lockHold
	// reportTimes has each user's last ReportLocks, and silenceTimes the last one that ended a minLapseSilence.
	reportTimes, silenceTimes map[string]time.Duration
}

// lockHold was granted at some time from requestTime to returnTime.
type lockHold struct {
	pin                     *pinRecord
	identity                uint64
	mode                    cowstore.LockMode
	requestTime, returnTime time.Duration
	// isSuperseded means that a conflicting lock was granted later.
	isReleased, isSuperseded bool
}

func (l *lockOracle) recordReport(user string) {
	if previous, hasReported := l.reportTimes[user]; hasReported && l.Now()-previous >= minLapseSilence {
		l.silenceTimes[user] = l.Now()
	}
	l.reportTimes[user] = l.Now()
}

// checkGrant requires that of two conflicting holds, one is released or has had a reason to lapse.
func (l *lockOracle) checkGrant(granted *lockHold) {
	granted.returnTime = l.Now()
	for _, other := range l.holds {
		isShared := other.mode == cowstore.LockShared
		if other.identity != granted.identity || isShared && granted.mode == cowstore.LockShared {
			continue
		}
		isEarlier := other.returnTime < granted.requestTime
		other.isSuperseded = other.isSuperseded || isEarlier
		if other.isReleased {
			continue
		}
		if !l.mayHaveLapsed(other) && (isEarlier || !l.mayHaveLapsed(granted)) {
			l.Failf("%s was granted a lock on identity=%d that conflicts with that of %s",
				granted.pin.user, granted.identity, other.pin.user)
		}
		l.countEventIf(isShared, eventSharedLockLapsed)
		l.countEventIf(!isShared, eventExclusiveLockLapsed)
	}
	l.holds = append(l.holds, granted)
}

func (l *lockOracle) mayHaveLapsed(hold *lockHold) bool {
	user := hold.pin.user
	wasSilent := l.silenceTimes[user] >= hold.requestTime || l.Now()-l.reportTimes[user] >= minLapseSilence
	l.protection.refresh()
	return l.protection.hasLostLease(hold.pin) || hold.mode == cowstore.LockShared && wasSilent
}

// checkNotSuperseded is the precondition of a commit that requires the lock.
func (h *lockHold) checkNotSuperseded() error {
	if h.isSuperseded {
		return errors.New("its required lock had been granted to another holder")
	}
	return nil
}
