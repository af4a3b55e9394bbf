package namespace

import (
	"context"
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/units"
	"github.com/timbrel-animation/cowstore/internal/catalog/access"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// mirrorWorkerTimeout is the silence after which a worker's tasks go to others.
const mirrorWorkerTimeout = 5 * time.Second

// mirrorClaims divides the tasks of each mirror's phase among its workers. Only the leader's memory has it.
type mirrorClaims struct {
	service *Service
	mutex   sync.Mutex
	phases  map[string]*mirrorPhase
}

type mirrorPhase struct {
	number     uint64
	isFinished []bool
	// firstUnfinished is the index of the first false in isFinished, or its length.
	firstUnfinished int
	// owners has the worker of each running task. The index after the last task stands for ending the phase.
	owners         map[uint32]uint64
	heartbeatTimes map[uint64]time.Duration
}

func (c *mirrorClaims) claimTasks(
	ctx context.Context, request *protocol.ClaimMirrorTasksRequest,
) (*protocol.MirrorClaim, error) {
	if err := limits.Check("number of a mirror's tasks", int(request.TaskCount), limits.MaxMirrorTasks); err != nil {
		return nil, err
	}
	return queryMirror(ctx, c.service, request.Path, writeLevel,
		func(reader state.Reader, _ access.Permissions) (*protocol.MirrorClaim, error) {
			row := mirrors.Get(reader, newMirrorKey(request.Path))
			claim := &protocol.MirrorClaim{Phase: row.GetPhase(), Generation: row.GetGeneration()}
			if row == nil || row.Phase != request.Phase {
				return claim, nil
			}
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.findPhase(reader, request).grantTasks(request, c.service.options.Scheduler.Now(), claim)
			return claim, nil
		})
}

func (c *mirrorClaims) findPhase(reader state.Reader, request *protocol.ClaimMirrorTasksRequest) *mirrorPhase {
	phase := c.phases[request.Path]
	if phase == nil {
		// This also drops the phases of removed mirrors.
		remaining := map[string]*mirrorPhase{}
		for _, path := range mirrorPaths.Get(reader, nil).Paths {
			remaining[path] = c.phases[path]
		}
		c.phases = remaining
	}
	if phase == nil || phase.number != request.Phase {
		phase = &mirrorPhase{
			number: request.Phase, isFinished: make([]bool, request.TaskCount),
			owners: map[uint32]uint64{}, heartbeatTimes: map[uint64]time.Duration{},
		}
		c.phases[request.Path] = phase
	}
	return phase
}

func (p *mirrorPhase) grantTasks(
	request *protocol.ClaimMirrorTasksRequest, now time.Duration, claim *protocol.MirrorClaim,
) {
	taskCount := uint32(len(p.isFinished))
	p.heartbeatTimes[request.Worker] = now
	maps.DeleteFunc(p.heartbeatTimes, func(_ uint64, last time.Duration) bool { return now-last > mirrorWorkerTimeout })
	claim.WorkerCount = uint32(len(p.heartbeatTimes))
	// The worker's own claims are those that it reports, so a lost response loses no task.
	maps.DeleteFunc(p.owners, func(_ uint32, worker uint64) bool {
		_, isAlive := p.heartbeatTimes[worker]
		return !isAlive || worker == request.Worker
	})
	for _, task := range request.FinishedTasks {
		if task < taskCount {
			p.isFinished[task] = true
		}
	}
	for _, task := range request.RunningTasks {
		if task < taskCount {
			p.owners[task] = request.Worker
		}
	}
	for p.firstUnfinished < len(p.isFinished) && p.isFinished[p.firstUnfinished] {
		p.firstUnfinished++
	}
	end := taskCount - min(request.DependentTaskCount, taskCount)
	if uint32(p.firstUnfinished) >= end {
		end = taskCount
	}
	for claim.NextTask = uint32(p.firstUnfinished); claim.NextTask < end; claim.NextTask++ {
		if _, isOwned := p.owners[claim.NextTask]; isOwned || p.isFinished[claim.NextTask] {
			continue
		}
		if len(claim.Tasks) == int(request.RequestedCount) {
			break
		}
		p.owners[claim.NextTask], claim.Tasks = request.Worker, append(claim.Tasks, claim.NextTask)
	}
	if _, isOwned := p.owners[taskCount]; !isOwned && p.firstUnfinished == len(p.isFinished) {
		p.owners[taskCount], claim.IsCoordinator = request.Worker, true
	}
}

// reportMirrors adds an alert for each kind of failed mirror. Any user can read it, so it names no path.
func (s *Service) reportMirrors(reader state.Reader, status *protocol.ClusterStatus) {
	if mirrorCount.Get(reader) == 0 {
		return
	}
	for _, row := range mirrors.Scan(reader, nil, nil) {
		lag := s.options.Scheduler.WallTime().Sub(time.Unix(0, row.Position.GetTime()))
		switch {
		case row.ForeignPath != "":
			status.Alerts = append(status.Alerts, &protocol.Alert{
				Name:    "mirror_stopped",
				Message: fmt.Sprintf("a directory that mirrors cluster %q has been changed here", row.SourceCluster),
				Remedy:  "`cowstore mirror status` names the path: undo the change, or run `cowstore mirror remove`",
			})
		case lag > time.Duration(row.MaxLag):
			status.Alerts = append(status.Alerts, &protocol.Alert{
				Name: "mirror_lagging",
				Message: fmt.Sprintf("a mirror of cluster %q was last current %s ago",
					row.SourceCluster, units.FormatDuration(lag.Truncate(time.Second))),
				Remedy: "check that `cowstore mirror run` is running, and its log",
			})
		}
	}
}
