package diskqueue

import "time"

// EstimateServiceTime returns how long the disk has recently needed for work of cost, without the time in the queue.
func (q *Queue) EstimateServiceTime(cost Cost) time.Duration {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.speed.estimateTime(cost)
}
