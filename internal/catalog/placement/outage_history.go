package placement

import "time"

// uptimePerDowntime is the uptime that cancels one unit of downtime. A server that is down for more than a third of the
// time therefore reaches repair_delay.
const uptimePerDowntime = 2

// outageHistory sums a server's recent outages. It is not replicated, so a new leader starts from its own observations.
type outageHistory struct {
	// downtime is the sum at returnTime, the end of the latest outage.
	downtime, returnTime time.Duration
}

// getDowntime returns the sum at a time until which the server has been up.
func (h *outageHistory) getDowntime(upUntil time.Duration) time.Duration {
	return max(0, h.downtime-max(0, upUntil-h.returnTime)/uptimePerDowntime)
}

// recordReturn adds an outage that ends now. It adds at most half of repairDelay, so that a restart soon after one long
// outage starts no repair.
func (h *outageHistory) recordReturn(now, outage, repairDelay time.Duration) {
	sum := h.getDowntime(now-outage) + min(outage, repairDelay/2)
	h.downtime, h.returnTime = min(sum, repairDelay), now
}

// isFlapping reports whether the sum had reached repairDelay at a return less than repairDelay ago.
func (h *outageHistory) isFlapping(now, repairDelay time.Duration) bool {
	return h.downtime >= repairDelay && now-h.returnTime < repairDelay
}
