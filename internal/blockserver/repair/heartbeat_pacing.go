package repair

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	// A server that has nothing to report sends a heartbeat every refreshIntervalCount intervals. That updates the
	// revision that its stores have seen, and shows a link to the leader that fails in one direction.
	refreshIntervalCount = 120
	// Keepalives are not working if the leader has answered none of the last maxUnansweredIntervalCount intervals.
	maxUnansweredIntervalCount = 2
	// A change of free space is urgent above 1/urgentSpaceDivisor of it, and is ignored below 1/minSpaceDivisor, so that
	// other users of the file system cause no heartbeat.
	urgentSpaceDivisor, minSpaceDivisor = 4, 256
	// A put latency is urgent if it doubles or halves above minUrgentLatency.
	minUrgentLatency = 25 * time.Millisecond
	// A change of the service time is ignored below minServiceTimeChange, so that scrubbing causes no heartbeat.
	minServiceTimeChange = 25 * time.Millisecond
)

// change is how a heartbeat differs from the latest one that the leader has answered.
type change uint8

const (
	noChange change = iota
	// A gradualChange affects only the balance of uploads and the figures of the status.
	gradualChange
	urgentChange
)

// acknowledgement is the latest heartbeat that the leader has answered in this session.
type acknowledgement struct {
	request  *protocol.ServerHeartbeatRequest
	sendTime time.Duration
	// pacedInterval is ServerHeartbeatResponse.PacedInterval.
	pacedInterval time.Duration
}

func compareUsage(previous, current *protocol.StoreUsage) change {
	spaceChange := max(previous.FreeBytes-current.FreeBytes, current.FreeBytes-previous.FreeBytes)
	lowLatency, highLatency := min(previous.PutLatency, current.PutLatency), max(previous.PutLatency, current.PutLatency)
	switch {
	case spaceChange > previous.FreeBytes/urgentSpaceDivisor, highLatency > 2*max(lowLatency, int64(minUrgentLatency)):
		return urgentChange
	case spaceChange > previous.FreeBytes/minSpaceDivisor, previous.UsedBytes != current.UsedBytes,
		previous.OpeningTime != current.OpeningTime, previous.MinPutLatency != current.MinPutLatency,
		highLatency-lowLatency > int64(time.Millisecond),
		time.Duration(previous.ServiceTime-current.ServiceTime).Abs() > minServiceTimeChange:
		return gradualChange
	}
	return noChange
}

// compareRequest accepts a nil receiver.
func (a *acknowledgement) compareRequest(request *protocol.ServerHeartbeatRequest) change {
	if a == nil || request.IsUrgent || !proto.Equal(a.request.Registration, request.Registration) ||
		!slices.Equal(a.request.StoreErrors, request.StoreErrors) {
		return urgentChange
	}
	result := noChange
	if len(request.Reports) > 0 {
		result = gradualChange
	}
	for index, usage := range request.Usage {
		result = max(result, compareUsage(a.request.Usage[index], usage))
	}
	return result
}

// isHeartbeatDue reports whether keepalives cannot stand in for request, whose change is not urgent.
func (h *heartbeatLoop) isHeartbeatDue(request *protocol.ServerHeartbeatRequest, difference change) bool {
	latest, now := h.acknowledgement, h.options.Scheduler.Now()
	if latest.pacedInterval == 0 || request.MapVersion == 0 ||
		len(request.IncompletePartitions)+len(latest.request.IncompletePartitions) > 0 {
		return true
	}
	_, interval := h.getSettings()
	answerTime := h.keepaliveAnswerTime.Load()
	if difference == gradualChange || answerTime == nil || now-*answerTime > maxUnansweredIntervalCount*interval {
		return now-latest.sendTime >= latest.pacedInterval
	}
	return now-latest.sendTime >= refreshIntervalCount*interval
}

// observeKeepaliveAnswer is keepalive.Options.ObserveAnswer.
func (s *Service) observeKeepaliveAnswer(answer *protocol.KeepaliveAnswer, sendTime time.Duration) {
	s.keepaliveAnswerTime.Store(&sendTime)
	s.mutex.Lock()
	interval := s.heartbeatInterval
	if answer.Status == protocol.KeepaliveAnswer_CURRENT {
		s.recordContact(sendTime)
	} else if sendTime >= s.heartbeatAnswerTime {
		s.heartbeatRequested.Notify()
	}
	s.mutex.Unlock()
	if s.options.ObserveCollectorAnswer != nil {
		s.options.ObserveCollectorAnswer(answer.IsCollectorCurrent, sendTime+protocol.ComputeLivenessTimeout(interval))
	}
}
