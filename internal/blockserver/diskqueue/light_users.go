package diskqueue

import "time"

// Equal shares within a class leave a user beside a farm half of the puts' 25%, and one publish then takes four times
// as long. So a light user goes before a heavy one in both Read and Put. The classes are charged as usual.
const (
	// A user is heavy after lightBurst more than 1/lightShareDivisor of the disk's time.
	lightBurst        = 400 * time.Millisecond
	lightShareDivisor = 3
	// maxDebt bounds how long a user stays heavy without being served.
	maxDebt = lightBurst + 100*time.Millisecond
	// maxTagLead bounds what a class takes in advance from the others.
	maxTagLead = 2 * time.Second
)

func (q *Queue) addDebt(t *Ticket, duration time.Duration) {
	if t.request.Class <= Put {
		now := q.scheduler.Now()
		q.repaidAt[t.user.name] = now + lightShareDivisor*min(q.computeDebt(t.user)+duration, maxDebt)
	}
}

func (q *Queue) computeDebt(user *userState) time.Duration {
	if repaidAt, ok := q.repaidAt[user.name]; ok {
		return max(0, repaidAt-q.scheduler.Now()) / lightShareDivisor
	}
	return 0
}

// preferLightUser returns the ticket that runs in the turn of next.
func (q *Queue) preferLightUser(next *Ticket) *Ticket {
	if next.request.Class > Put || q.computeDebt(next.user) < lightBurst {
		return next
	}
	isEligible := func(t *Ticket) bool {
		return (t.write == nil || q.runningWrite == nil) && q.computeDebt(t.user) < lightBurst
	}
	for _, class := range []*classState{&q.classes[Read], &q.classes[Put]} {
		if light := class.findNextTicket(isEligible); light != nil && class.startTag-q.virtualTime < maxTagLead {
			light.isPreferred = true
			return light
		}
	}
	return next
}
