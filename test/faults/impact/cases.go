// Package impact measures what one fault costs the clients of a loaded cluster: the gap between commits, the rate, the
// latency and failed requests.
package impact

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/timbrel-animation/cowstore/test/faults/inject"
	"github.com/timbrel-animation/cowstore/test/faults/nemesis"
)

const (
	// A leader transfers leadership at most once in 10 s, so the faults of consecutive trials must begin further apart.
	trialInterval = 4 * time.Second
	baselineTime  = 4 * time.Second
	// recoveryTime is how long after the start of a fault the rate must be back.
	recoveryTime = 2 * time.Second
	faultTime    = recoveryTime + baselineTime
)

// Case is one fault on one kind of node.
type Case struct {
	Name   string
	target nemesis.Target
	fault  nemesis.Fault
}

// ListCases returns every case.
func ListCases() []Case {
	cases := []Case{{Name: "healthy", fault: nemesis.NewCondition(inject.Process{})}}
	for _, target := range nemesis.ListTargets() {
		addCase := func(name string, fault nemesis.Fault) {
			cases = append(cases, Case{string(target) + "-" + name, target, fault})
		}
		addCase("killed", nemesis.NewCrash(nil))
		addCase("paused", nemesis.Pause)
		addCase("disk-stalled", nemesis.NewCondition(inject.Process{IsDiskStalled: true}))
		for _, delay := range []time.Duration{10 * time.Millisecond, 50 * time.Millisecond, 500 * time.Millisecond} {
			addCase(fmt.Sprint("fsync-", delay), nemesis.NewCondition(inject.Process{SyncDelay: delay}))
		}
		addCase("network-25ms", nemesis.NewCondition(inject.Process{NetworkDelay: 25 * time.Millisecond}))
		addCase("cpu-throttled", nemesis.NewThrottle())
	}
	return append(cases, Case{
		Name: "all-catalogs-fsync-50ms", fault: nemesis.NewCatalogCondition(inject.Process{SyncDelay: 50 * time.Millisecond}),
	})
}

// Trial is one execution of a Case.
type Trial struct {
	Case              string `json:"case"`
	LeaderChangeCount int    `json:"leader_changes"`
	faultStart        time.Time
}

// RunTrial leaves the cluster undisturbed for a baseline, applies the fault, and waits for the cluster to recover.
func (c Case) RunTrial(ctx context.Context, cluster *nemesis.Cluster) (Trial, error) {
	if err := nemesis.Sleep(ctx, trialInterval); err != nil {
		return Trial{}, err
	}
	catalogs, err := cluster.ListCatalogs(ctx)
	if err != nil {
		return Trial{}, err
	}
	// The last follower is never restarted, so its counter is continuous.
	countLeaderChanges := func() (float64, error) {
		return cluster.SumMetric(ctx, "cowstore_raft_leader_changes_total", catalogs[len(catalogs)-1])
	}
	initialCount, err := countLeaderChanges()
	if err := errors.Join(err, nemesis.Sleep(ctx, baselineTime)); err != nil {
		return Trial{}, err
	}
	name, err := cluster.FindTarget(ctx, c.target)
	if err != nil {
		return Trial{}, err
	}
	trial := Trial{Case: c.Name, faultStart: time.Now()}
	err = c.fault.RunDuring(ctx, cluster, name, func() error {
		sleepError := nemesis.Sleep(ctx, faultTime)
		finalCount, err := countLeaderChanges()
		trial.LeaderChangeCount = int(finalCount - initialCount)
		return errors.Join(sleepError, err)
	})
	return trial, errors.Join(err, cluster.WaitUntilHealthy(ctx))
}
