package settings

import "time"

// GetStallAge returns the delay in one step of the reclamation from which the cluster is unhealthy. Its minimum keeps a
// cluster with very short cycles from alerting on a brief delay.
func (s Settings) GetStallAge() time.Duration {
	return max(3*(s.CycleInterval+s.GracePeriod), time.Minute)
}
