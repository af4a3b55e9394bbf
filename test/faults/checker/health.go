package checker

import (
	"maps"
	"time"

	"github.com/timbrel-animation/cowstore/test/faults/history"
)

// MaxHealthDelay is the time within which the status must follow a fault, and a recovery.
const MaxHealthDelay = 30 * time.Second

// checkHealth rejects a probe that keeps failing for MaxHealthDelay while the status is healthy.
func (c *checker) checkHealth() {
	failingSince := map[string]time.Duration{}
	for _, event := range c.Events {
		if event.Kind != history.KindHealth {
			continue
		}
		maps.DeleteFunc(failingSince, func(probe string, _ time.Duration) bool { return event.ProbeErrors[probe] == "" })
		for probe, message := range event.ProbeErrors {
			if since, isFailing := failingSince[probe]; !isFailing {
				failingSince[probe] = event.End
			} else if event.Start-since > MaxHealthDelay {
				c.addViolation(HealthAccurate, "the status was healthy from %s to %s, and probe %q kept failing: %s",
					since, event.Start, probe, message)
				delete(failingSince, probe)
			}
		}
	}
}
