package devcluster

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// startWithBatchPolicy calls start on a thread whose children inherit SCHED_BATCH. The nodes share their cores with
// each other and with the clients. Under the default policy each message preempts its sender, which costs a tenth of
// the throughput (journal/read-path.md). The policy affects only speed, so failures to set it are ignored.
func startWithBatchPolicy(start func() error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if original, err := unix.SchedGetAttr(0, 0); err == nil {
		batch := *original
		batch.Policy = unix.SCHED_BATCH
		_ = unix.SchedSetAttr(0, &batch, 0)
		defer func() { _ = unix.SchedSetAttr(0, original, 0) }()
	}
	return start()
}
