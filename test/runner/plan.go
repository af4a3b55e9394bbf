package main

import (
	"context"
	"os/exec"
	"regexp"
	"slices"
	"strings"
)

// The ranks start the jobs that others wait for first, then the long ones, so that short ones fill the end of the run.
const (
	rankBuild = iota
	rankWideTest
	rankClusterTest
	rankRaceTest
	rankUnitTest
)

// buildSlotCount is for a compiler or a linter, which uses many cores until its cache is warm.
const buildSlotCount = 4

const raceTestsPerShard = 4

// shardPolicy says how the tests of a package are divided among processes.
type shardPolicy struct {
	// testsPerShard is 0 for one process.
	testsPerShard, slotCount, rank int
}

// openLoopTests offer a fixed rate and allow no failure, so a small machine runs nothing beside them.
var openLoopTests = regexp.MustCompile(`UnderLoad|PercentFull|OfALoad|StaysWithinLimits`)

func getShardPolicy(directory string) shardPolicy {
	switch {
	case directory == "./test/history":
		// A dozen hosts run under load, with timeouts of seconds.
		return shardPolicy{1, 6, rankWideTest}
	case directory == "./test/upgrade":
		// Its tests share the builds of earlier releases.
		return shardPolicy{0, 4, rankWideTest}
	case directory == "./test/scale/simulation":
		// It is the longest job.
		return shardPolicy{1, 2, rankBuild}
	case directory == "./test/simulation":
		// Each test has dozens of cases, or 8 seeds, of 5 to 30 s each.
		return shardPolicy{1, 8, rankWideTest}
	case strings.HasSuffix(directory, "/simulation"):
		return shardPolicy{1, 4, rankWideTest}
	case strings.HasPrefix(directory, "./test/"):
		return shardPolicy{1, 1, rankClusterTest}
	}
	return shardPolicy{8, 1, rankUnitTest}
}

// The race detector and Pebble's checks under it are 10 times slower. Its stage leaves out the packages and tests that
// exist mostly for their volume of data, cases or virtual time.
var (
	concurrentPackages = regexp.MustCompile(`^\.$|^\./internal/`)
	sequentialPackages = regexp.MustCompile(`/(model/.*|simulation)$`)
	volumeTests        = regexp.MustCompile(
		`MatchesModel|MatchModel|Crash|RandomFaults|SpaceReturns|Scenario1[23]|LeaseRecordIsGone|PagesListEvery` +
			`|TailLatency|SaturatedCluster|HoldTheirPeak|Repeated|InterleavedWriters|MoveFewBytes` +
			`|KeepOpenReportsTheLimit|FullTransaction|TreeAboveTheLimits|WorkOfOneCommit|UsageDoesNotOverflow` +
			`|QuotaBoundsEntries|NestedDeleted|FullPassRunsDaily|Scenario09|ListingsArePaged|ForSilentServer`)
	raceClusterTests = regexp.MustCompile(`TestFileCommands|TestDemo`)
)

func (w *workspace) planJobs(selected selection) (jobs []job) {
	if len(selected.packages) > 0 {
		jobs = append(jobs, w.planGoTests(goStage{
			name: "go", packages: selected.packages,
			// `make test-bugs` runs the scripts of open bugs.
			isSelected: func(_, test string) bool { return test != "TestOpenBugs" },
		}), w.planGoLint(selected))
	}
	if selected.isComplete {
		jobs = append(jobs, requireProgram("gcc", w.planRaceTests(selected.packages)))
	}
	if selected.hasPython {
		jobs = append(jobs, w.planPython())
	}
	if selected.hasShell {
		jobs = append(jobs, requireProgram("shellcheck", w.newCommandJob(
			job{stage: "lint", name: "shell", slotCount: 1}, command{arguments: []string{"make", "--silent", "lint-shell"}})))
	}
	return jobs
}

func (w *workspace) planRaceTests(packages []string) job {
	return w.planGoTests(goStage{
		name: "race", hasRaceDetector: true,
		packages: slices.DeleteFunc(slices.Clone(packages), func(directory string) bool {
			isConcurrent := concurrentPackages.MatchString(directory) && !sequentialPackages.MatchString(directory)
			return !isConcurrent && directory != "./test/cli"
		}),
		isSelected: func(directory, test string) bool {
			if directory == "./test/cli" {
				return raceClusterTests.MatchString(test)
			}
			return !volumeTests.MatchString(test)
		},
	})
}

func (w *workspace) planGoLint(selected selection) job {
	arguments := []string{"make", "--silent", "lint-go"}
	if !selected.isComplete {
		arguments = append([]string{"go", "tool", "-modfile=tools/go.mod", "golangci-lint", "run"}, selected.packages...)
	}
	return w.newCommandJob(job{stage: "lint", name: "go", slotCount: buildSlotCount}, command{arguments: arguments})
}

// requireProgram makes planned count as skipped if program is not installed.
func requireProgram(program string, planned job) job {
	if _, err := exec.LookPath(program); err != nil {
		planned.run = func(context.Context, int) outcome {
			return outcome{skips: []string{planned.stage + " " + planned.name + ": " + program + " is not installed"}}
		}
	}
	return planned
}
