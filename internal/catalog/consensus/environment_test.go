package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/core"
)

func TestCompletionsKeepTheirOrderWhileLaterTasksRun(t *testing.T) {
	var queued []func()
	var completed []int
	e := newEnvironment(Options{}, func(input func()) { input() }, nil)
	e.queueInput = func(input func()) bool {
		queued = append(queued, input)
		return true
	}
	runTasks := func(numbers ...int) {
		for _, number := range numbers {
			e.Submit(core.ApplyQueue, core.Task{
				Run:      func() error { return nil },
				Complete: func(error, time.Duration) { completed = append(completed, number) },
			})
		}
		tasks := e.tasks[core.ApplyQueue]
		for _, task := range tasks.takeAll(nil) {
			e.runTask(tasks, task)
		}
	}
	runTasks(1)
	runTasks(2, 3)
	runTasks(4)
	require.Equal(t, []int{1}, completed)
	for _, input := range queued {
		input()
	}
	runTasks(5)
	require.Equal(t, []int{1, 2, 3, 4, 5}, completed)
}
