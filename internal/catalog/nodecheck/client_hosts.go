package nodecheck

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A host is cut off if followers have redirected it for minRedirectDuration, without a pause of maxRedirectGap, and
	// the leader has had no request from it meanwhile.
	minRedirectDuration, maxRedirectGap = 6 * time.Second, 5 * time.Second
	hostLifetime                        = time.Minute
	maxListedHostCount                  = 4096
)

// hostTable has the recent client hosts of one replica. Unlike counts of requests, it gives a busy host no more weight
// than any other.
type hostTable struct {
	// checkTime is the scheduler time of the last check of this replica. It is the clock of entries.
	checkTime atomic.Int64
	// entries maps a host to its *hostEntry.
	entries sync.Map
}

type hostEntry struct{ pendingCount, requestTime, firstRedirectTime, lastRedirectTime atomic.Int64 }

func (t *hostTable) measureAge(eventTime *atomic.Int64) time.Duration {
	return time.Duration(t.checkTime.Load() - eventTime.Load())
}

func (t *hostTable) recordRequest(host string) *hostEntry {
	stored, isKnown := t.entries.Load(host)
	if !isKnown {
		stored, _ = t.entries.LoadOrStore(host, &hostEntry{})
	}
	entry := stored.(*hostEntry)
	entry.requestTime.Store(t.checkTime.Load())
	return entry
}

func (t *hostTable) recordRedirect(entry *hostEntry) {
	if entry.lastRedirectTime.Load() == 0 || t.measureAge(&entry.lastRedirectTime) >= maxRedirectGap {
		entry.firstRedirectTime.Store(t.checkTime.Load())
	}
	entry.lastRedirectTime.Store(t.checkTime.Load())
}

// listRedirected also drops the expired entries.
func (t *hostTable) listRedirected() (hosts []string) {
	for host, stored := range t.entries.Range {
		entry := stored.(*hostEntry)
		duration := time.Duration(entry.lastRedirectTime.Load() - entry.firstRedirectTime.Load())
		if t.measureAge(&entry.requestTime) > hostLifetime && entry.pendingCount.Load() <= 0 {
			t.entries.Delete(host)
		} else if duration >= minRedirectDuration && t.measureAge(&entry.lastRedirectTime) < maxRedirectGap &&
			len(hosts) < maxListedHostCount {
			hosts = append(hosts, host.(string))
		}
	}
	return hosts
}

func (t *hostTable) hasContact(host string) bool {
	stored, _ := t.entries.Load(host)
	entry, isKnown := stored.(*hostEntry)
	return isKnown && (entry.pendingCount.Load() > 0 || t.measureAge(&entry.requestTime) < minRedirectDuration)
}

// areMostCutOff reports whether fewer hosts reach this leader than reach only its followers.
func (t *hostTable) areMostCutOff(followers []result) bool {
	isCutOff := map[string]bool{}
	for _, follower := range followers {
		for _, host := range follower.response.GetRedirectedHosts() {
			if host != "" && !t.hasContact(host) {
				isCutOff[host] = true
			}
		}
	}
	if len(isCutOff) == 0 {
		return false
	}
	connectedCount := 0
	for host := range t.entries.Range {
		if !isCutOff[host.(string)] {
			connectedCount++
		}
	}
	return len(isCutOff) > connectedCount
}
