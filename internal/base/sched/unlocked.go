package sched

import "sync"

// RunUnlocked releases a mutex that the caller holds while it runs task, which may wait. It also takes the mutex again
// if task panics, as it does when the simulation kills its process, so the caller's deferred Unlock stays valid.
func RunUnlocked(mutex sync.Locker, task func()) {
	mutex.Unlock()
	defer mutex.Lock()
	task()
}
