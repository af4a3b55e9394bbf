package nemesis

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/timbrel-animation/cowstore/internal/cli/devcluster"
)

const (
	maxFaultsPerRound = 3
	maxStartDelay     = 2 * time.Second
	minFaultDuration  = time.Second
	maxFaultDuration  = 7 * time.Second
	maxRoundGap       = 3 * time.Second
)

// Schedule describes a run of random faults. The seed determines the faults; the timing of real processes
// does not repeat.
type Schedule struct {
	Seed     uint64
	Duration time.Duration
	// Kinds are elements of ListKinds.
	Kinds []string
	// LongFaultDuration exceeds lease_ttl and repair_delay.
	LongFaultDuration time.Duration
	// ScrubTime is the time after which scrubbing has found every corrupted block.
	ScrubTime time.Duration
	Logger    *slog.Logger
}

// injection is one fault of a round.
type injection struct {
	Fault
	kind, target         string
	startDelay, duration time.Duration
}

type scheduleRunner struct {
	Schedule
	cluster *Cluster
	random  *rand.Rand
	// enabled is dealt in shuffled order, and pending is the rest of the current deal. So every kind occurs equally often.
	enabled, pending []kind
	// damageTimes has the nodes that may have lost data which is not yet repaired.
	damageTimes map[string]time.Time
	counts      map[string]int
}

// RunSchedule runs rounds of overlapping faults, and returns the number of each kind. No fault is in effect afterwards.
func (c *Cluster) RunSchedule(ctx context.Context, schedule Schedule) (map[string]int, error) {
	r := &scheduleRunner{
		Schedule: schedule, cluster: c, random: rand.New(rand.NewPCG(schedule.Seed, 0)),
		damageTimes: map[string]time.Time{}, counts: map[string]int{},
	}
	for _, name := range schedule.Kinds {
		index := slices.Index(ListKinds(), name)
		if index < 0 {
			return nil, fmt.Errorf("fault kind %q is not one of %v", name, ListKinds())
		}
		enabled := kinds[index]
		enabled.roles = slices.DeleteFunc(slices.Clone(enabled.roles), func(role string) bool {
			return len(c.ListNames(role)) == 0
		})
		if len(enabled.roles) > 0 {
			r.enabled = append(r.enabled, enabled)
		}
	}
	if len(r.enabled) == 0 {
		return nil, fmt.Errorf("the cluster has no target for any of the fault kinds %v", schedule.Kinds)
	}
	for end := time.Now().Add(schedule.Duration); time.Now().Before(end); {
		if err := r.runRound(ctx); err != nil {
			return r.counts, err
		}
	}
	return r.counts, nil
}

func (r *scheduleRunner) runRound(ctx context.Context) error {
	round, err := r.drawRound(ctx)
	if err != nil {
		return err
	}
	var group errgroup.Group
	for _, next := range round {
		r.counts[next.kind]++
		group.Go(func() error { return r.runInjection(ctx, next) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return Sleep(ctx, r.drawDuration(maxRoundGap))
}

func (r *scheduleRunner) runInjection(ctx context.Context, next injection) error {
	if err := Sleep(ctx, next.startDelay); err != nil {
		return err
	}
	r.Logger.Info("fault begins", "kind", next.kind, "target", next.target, "duration",
		next.duration.Round(time.Millisecond))
	if err := next.RunFor(ctx, r.cluster, next.target, next.duration); err != nil {
		return fmt.Errorf("fault %s on %s: %w", next.kind, next.target, err)
	}
	return nil
}

// drawRound returns faults with distinct targets. A kind that does not fit in this round begins the next one.
func (r *scheduleRunner) drawRound(ctx context.Context) (round []injection, err error) {
	if len(r.pending) == 0 {
		for _, index := range r.random.Perm(len(r.enabled)) {
			r.pending = append(r.pending, r.enabled[index])
		}
	}
	replicas, err := r.cluster.ListCatalogs(ctx)
	if err != nil {
		return nil, fmt.Errorf("find the leader with no fault in effect: %w", err)
	}
	for range min(1+r.random.IntN(maxFaultsPerRound), len(r.pending)) {
		next := r.pending[0]
		role, target := r.drawTarget(next, replicas)
		if slices.ContainsFunc(round, func(other injection) bool { return next.isExclusive || other.target == target }) {
			break
		}
		if next.isDestructive && !r.canLoseData(role, target) {
			if len(round) > 0 {
				break
			}
			if err := r.waitForRepair(ctx); err != nil {
				return nil, err
			}
		}
		round, r.pending = append(round, r.drawInjection(next, target)), r.pending[1:]
		if next.isExclusive {
			break
		}
	}
	return round, nil
}

func (r *scheduleRunner) drawTarget(next kind, replicas []string) (role, target string) {
	role = drawElement(r.random, next.roles...)
	if role == devcluster.RoleCatalog {
		// The leader, which is first, is drawn twice as often as a follower.
		return role, drawElement(r.random, append(replicas, replicas[0])...)
	}
	return role, drawElement(r.random, r.cluster.ListNames(role)...)
}

func (r *scheduleRunner) drawInjection(next kind, target string) injection {
	drawn := injection{
		Fault:      next.draw(r.random, r.cluster.ListNames()),
		kind:       next.name,
		target:     target,
		startDelay: r.drawDuration(maxStartDelay),
		duration:   minFaultDuration + r.drawDuration(maxFaultDuration-minFaultDuration),
	}
	if next.isLong {
		drawn.duration += r.LongFaultDuration
	}
	if next.isDestructive {
		r.damageTimes[target] = time.Now().Add(drawn.startDelay + drawn.duration)
	}
	return drawn
}

func (r *scheduleRunner) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(r.random.Int64N(int64(limit)))
}

// canLoseData reports whether a majority of the catalog and one copy of each block would survive the loss of target's
// data, which is the condition of promise 1.
func (r *scheduleRunner) canLoseData(role, target string) bool {
	names := r.cluster.ListNames(role)
	limit := 2
	if role == devcluster.RoleCatalog {
		limit = (len(names) - 1) / 2
	}
	return len(slices.DeleteFunc(names, func(name string) bool {
		return name != target && r.damageTimes[name].IsZero()
	})) <= limit
}

// waitForRepair also waits for scrubbing, because verification skips the blocks that only a lease protects.
func (r *scheduleRunner) waitForRepair(ctx context.Context) error {
	r.Logger.Info("waiting for repair", "nodes", slices.Sorted(maps.Keys(r.damageTimes)))
	for _, name := range r.cluster.ListNames(blockServers...) {
		if err := Sleep(ctx, max(time.Until(r.damageTimes[name].Add(r.ScrubTime)), 0)); err != nil {
			return err
		}
	}
	clear(r.damageTimes)
	return r.cluster.WaitUntilRepaired(ctx)
}
