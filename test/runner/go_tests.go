package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"
)

const testTimeout = 40 * time.Minute

var testNamePattern = regexp.MustCompile(`(?m)^(Test|Example|Fuzz)\w*$`)

// goStage is one way to build and run Go tests.
type goStage struct {
	name            string
	hasRaceDetector bool
	packages        []string
	isSelected      func(directory, test string) bool
}

func (w *workspace) getProgramPath(stage goStage, name string) string {
	return filepath.Join(w.programDirectory, stage.name, name)
}

func (w *workspace) listEnvironment(stage goStage) []string {
	environment := []string{"COWSTORE_TEST_EXECUTABLE=" + w.getProgramPath(stage, "cowstore")}
	if stage.hasRaceDetector {
		return append(environment, "CGO_ENABLED=1", "RAPID_CHECKS=3")
	}
	return environment
}

func (w *workspace) newGoCommand(stage goStage, verb string, arguments ...string) command {
	prefix := []string{"go", verb, buildTags, "-buildvcs=false", fmt.Sprint("-race=", stage.hasRaceDetector)}
	return command{arguments: append(prefix, arguments...), environment: w.listEnvironment(stage)}
}

// planGoTests compiles all packages in one command, because concurrent commands would each compile what they share.
// It then links each package's tests, and runs their shards.
func (w *workspace) planGoTests(stage goStage) job {
	var links []job
	for _, directory := range stage.packages {
		if paths, _ := filepath.Glob(directory + "/*_test.go"); len(paths) > 0 {
			links = append(links, w.planPackage(stage, directory))
		}
	}
	// With -e, a package that does not compile fails only its own link.
	compile := w.newGoCommand(stage, "list", append([]string{"-e", "-export", "-test"}, stage.packages...)...)
	build := w.newGoCommand(stage, "build", "-o", w.getProgramPath(stage, "cowstore"), "./cmd/cowstore")
	return w.newCommandJob(job{stage: "build", name: stage.name + " packages", slotCount: buildSlotCount}, compile,
		w.newCommandJob(job{stage: "build", name: stage.name + " cowstore", slotCount: 1}, build, links...))
}

func (w *workspace) planPackage(stage goStage, directory string) job {
	policy, name := getShardPolicy(directory), stage.name+" "+directory
	if stage.hasRaceDetector {
		policy.rank, policy.testsPerShard = min(policy.rank, rankRaceTest), min(policy.testsPerShard, raceTestsPerShard)
	}
	program := w.getProgramPath(stage, strings.ReplaceAll(directory, "/", "_")+".test")
	return job{stage: "build", name: name, rank: rankBuild, slotCount: 1, run: func(ctx context.Context, _ int) outcome {
		linked, output := w.runCommand(ctx, "build "+name,
			w.newGoCommand(stage, "test", "-c", "-ldflags=-s -w", "-o", program, directory))
		if len(linked.failures) > 0 || strings.Contains(output, "[no test files]") {
			return linked
		}
		listed, output := w.runCommand(ctx, "list "+name,
			command{[]string{program, "-test.list=."}, w.listEnvironment(stage), directory})
		tests := slices.DeleteFunc(testNamePattern.FindAllString(output, -1), func(test string) bool {
			return !stage.isSelected(directory, test)
		})
		listed.cpuTime += linked.cpuTime
		for _, shard := range divideTests(tests, policy.testsPerShard) {
			slotCount := policy.slotCount
			if slices.ContainsFunc(shard, openLoopTests.MatchString) {
				slotCount = max(slotCount, minSlotCount)
			}
			listed.successors = append(listed.successors, job{
				stage.name, describeShard(directory, shard), policy.rank, slotCount,
				func(ctx context.Context, slotCount int) outcome {
					return w.runShard(ctx, stage, directory, program, shard, slotCount)
				},
			})
		}
		return listed
	}}
}

// divideTests deals the tests in turn, because neighbors tend to be equally slow.
func divideTests(tests []string, testsPerShard int) [][]string {
	testsPerShard = cmp.Or(testsPerShard, len(tests), 1)
	shards := make([][]string, (len(tests)+testsPerShard-1)/testsPerShard)
	for index, test := range tests {
		shards[index%len(shards)] = append(shards[index%len(shards)], test)
	}
	return shards
}

func describeShard(directory string, tests []string) string {
	if len(tests) == 1 {
		return directory + " " + tests[0]
	}
	return fmt.Sprintf("%s %s and %d more", directory, tests[0], len(tests)-1)
}

func (w *workspace) runShard(
	ctx context.Context, stage goStage, directory, program string, tests []string, slotCount int,
) outcome {
	found, output := w.runCommand(ctx, stage.name+" "+describeShard(directory, tests), command{[]string{
		program, "-test.v=test2json", "-test.paniconexit0", fmt.Sprint("-test.timeout=", testTimeout),
		fmt.Sprint("-test.parallel=", max(slotCount, 2)), "-test.run=^(" + strings.Join(tests, "|") + ")$",
	}, w.listEnvironment(stage), directory})
	events, err := decodeEvents(output)
	if err != nil {
		found.failures, found.failureOutput = []string{directory}, err.Error()
		return found
	}
	return judgeEvents(found, stage.name+" "+directory, tests, events)
}

// testEvent is an event of cmd/test2json.
type testEvent struct{ Action, Test, Output string }

func decodeEvents(output string) (events []testEvent, err error) {
	converter := exec.Command("go", "tool", "test2json")
	converter.Stdin = strings.NewReader(output)
	encoded, err := converter.Output()
	for decoder := json.NewDecoder(bytes.NewReader(encoded)); err == nil && decoder.More(); {
		events = append(events, testEvent{})
		err = decoder.Decode(&events[len(events)-1])
	}
	if err != nil {
		return nil, fmt.Errorf("go tool test2json: %w", err)
	}
	return events, nil
}

// judgeEvents adds the verdicts to the outcome of the process. A test without a verdict has failed, as after a panic.
func judgeEvents(found outcome, prefix string, tests []string, events []testEvent) outcome {
	verdicts, names := map[string]string{}, slices.Clone(tests)
	for _, event := range events {
		if event.Action == "run" && !slices.Contains(tests, event.Test) {
			names = append(names, event.Test)
		} else if event.Test != "" && slices.Contains([]string{"pass", "fail", "skip"}, event.Action) {
			verdicts[event.Test] = event.Action
		}
	}
	var failures []string
	for _, name := range names {
		switch verdicts[name] {
		case "pass":
			found.passedCount++
		case "skip":
			found.skips = append(found.skips, prefix+" "+name)
		case "fail":
			failures = append(failures, prefix+" "+name)
		default:
			failures = append(failures, prefix+" "+name+" (did not finish)")
		}
	}
	if len(failures) > 0 {
		found.failures = failures
	}
	var failureOutput strings.Builder
	for _, event := range events {
		verdict := verdicts[event.Test]
		if verdict != "pass" && verdict != "skip" && !strings.HasPrefix(event.Output, "=== ") {
			failureOutput.WriteString(event.Output)
		}
	}
	found.failureOutput = failureOutput.String()
	return found
}
