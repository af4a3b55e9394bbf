package core

import (
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/consensuspb"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	// maxLossRate is the fraction of retransmitted segments up to which a link counts as good.
	maxLossRate = 0.005
	// lossDecay is the weight that a period keeps in the next, so that a loss rate covers about 2 s.
	lossDecay = 0.9
	// toleratedRetransmissionCount keeps single events on an idle link from counting as loss.
	toleratedRetransmissionCount = 2

	// A measurement is degraded above its minimum and degradationFactor times that of the best other replica.
	degradationFactor = 5
	// An alert begins after alertPeriodCount more degraded periods than others, and ends after as many more others.
	alertPeriodCount = 25
	// resignationPeriodCount is the duration of the alert about a link for which a leader has resigned.
	resignationPeriodCount = 125

	linkAlertName = "catalog_link_slow"
)

// lossMeter follows the TCP counters of the connection to one peer. Load delays round trips as loss does, but it loses
// no segments.
type lossMeter struct {
	sentCount, retransmittedCount             uint32
	recentSentCount, recentRetransmittedCount float64
}

func (l *lossMeter) addPeriod(sentCount, retransmittedCount uint32) {
	l.recentSentCount *= lossDecay
	l.recentRetransmittedCount *= lossDecay
	// sentCount falls when the connection is replaced, and retransmittedCount also when a duplicate is reported.
	if sentCount >= l.sentCount {
		l.recentSentCount += float64(sentCount - l.sentCount)
		l.recentRetransmittedCount += float64(int32(retransmittedCount - l.retransmittedCount))
	}
	l.sentCount, l.retransmittedCount = sentCount, retransmittedCount
}

func (l *lossMeter) computeRate() float64 {
	return max(0, l.recentRetransmittedCount-toleratedRetransmissionCount) / max(1, l.recentSentCount)
}

// degradation is a way in which a replica that still runs can be much worse than the others.
type degradation struct {
	alertName, description, remedy string
	minimum                        float64
	measure                        func(*consensuspb.Health) float64
}

// degradations is indexed by the bits of Health.Degradations.
var degradations = [...]degradation{
	{
		linkAlertName, "loses packets to the other replicas", "check its cable, network card and switch port",
		maxLossRate, func(health *consensuspb.Health) float64 { return health.LossRate },
	},
	{
		linkAlertName, "has a much slower link than the other replicas", "check the speed and the load of its link",
		float64(20 * time.Millisecond), func(health *consensuspb.Health) float64 { return float64(health.RoundTripTime) },
	},
	{
		"catalog_disk_slow", "has a much slower disk than the other replicas", "check or replace its disk",
		float64(40 * time.Millisecond), func(health *consensuspb.Health) float64 { return float64(health.WriteLatency) },
	},
	{
		"catalog_cpu_slow", "waits for a CPU much longer than the other replicas", "check its CPU limit and other processes",
		float64(healthPeriod / 4), func(health *consensuspb.Health) float64 { return float64(health.StallTime) },
	},
}

// degradationTracker keeps alerts from following single periods.
type degradationTracker struct {
	scores [len(degradations)]int
	// alertMask is the value of Health.Degradations.
	alertMask uint32
}

func (t *degradationTracker) addPeriod(own *consensuspb.Health, others []*consensuspb.Health) {
	for index, kind := range degradations {
		value := kind.measure(own)
		isFarBetter := func(other *consensuspb.Health) bool { return value > degradationFactor*kind.measure(other) }
		if value > kind.minimum && slices.ContainsFunc(others, isFarBetter) {
			t.scores[index] = max(t.scores[index], min(t.scores[index]+1, alertPeriodCount))
		} else {
			t.scores[index] = max(t.scores[index]-1, 0)
		}
		switch t.scores[index] {
		case alertPeriodCount:
			t.alertMask |= 1 << index
		case 0:
			t.alertMask &^= 1 << index
		}
	}
}

// recordResignation raises the link's alert at once, because it may look good under a follower's traffic.
func (t *degradationTracker) recordResignation() {
	for index, kind := range degradations {
		if kind.alertName == linkAlertName && t.scores[index] > slowPeriodCount/2 {
			t.scores[index] = resignationPeriodCount
			t.alertMask |= 1 << index
		}
	}
}

func listDegradationAlerts(replicaName string, health *consensuspb.Health) (alerts []*protocol.Alert) {
	for index, kind := range degradations {
		if health.GetDegradations()&(1<<index) != 0 {
			alerts = append(alerts, &protocol.Alert{
				Name: kind.alertName, Message: "catalog replica " + replicaName + " " + kind.description, Remedy: kind.remedy,
			})
		}
	}
	return alerts
}
