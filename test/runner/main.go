// Command runner lints and tests the repository. It runs all stages at once, as jobs that share the machine's cores.
//
// Usage, from the repository's root: runner [-forbid-skips] [-changed-since COMMIT] [-cores N] [PACKAGE...]
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"syscall"
)

// minSlotCount keeps a small machine busy while tests wait for timers.
const minSlotCount = 3

func main() {
	forbidsSkips := flag.Bool("forbid-skips", false, "fail if a test lacks its program or device")
	baseCommit := flag.String("changed-since", "", "check only what differs from the merge base with this `COMMIT`")
	coreCount := flag.Int("cores", max(runtime.GOMAXPROCS(0), minSlotCount), "bound on the jobs that run together")
	flag.Parse()
	hasPassed, err := runChecks(*baseCommit, flag.Args(), max(*coreCount, 1), *forbidsSkips)
	if err != nil {
		fmt.Fprintln(os.Stderr, "runner:", err)
	}
	if !hasPassed {
		os.Exit(1)
	}
}

func runChecks(baseCommit string, packages []string, slotCount int, forbidsSkips bool) (hasPassed bool, err error) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	selected, err := selectChecks(baseCommit, packages)
	if err != nil {
		return false, err
	}
	w, err := createWorkspace()
	if err != nil {
		return false, err
	}
	defer func() { w.removeFiles(!hasPassed) }()
	summary := newSummary(os.Stdout)
	runJobs(ctx, w.planJobs(selected), slotCount, summary.addResult)
	return summary.printEnd(forbidsSkips) && ctx.Err() == nil, ctx.Err()
}
