package mount_test

import (
	"cmp"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/test/clustertest"
)

// level2TestPattern matches the groups of tests for exclusive locks and for the reuse of shifted bytes.
const level2TestPattern = "^TestLocks$|^TestIncrementsUnderFlock|^TestSQLite|^TestShiftedSaves/^ShiftBy"

var selectedLevel = flag.Uint("feature-level", 0, "feature level of the clusters; 0 runs the tests at every level")

func getFeatureLevel() feature.Level {
	return cmp.Or(feature.Level(*selectedLevel), feature.SupportedLevel)
}

// requireLevel2 ends a test of locks, inode paths or change times in the process that runs at feature level 1.
func requireLevel2(t testing.TB) {
	t.Helper()
	if getFeatureLevel() < feature.Level2 {
		t.Skip("the test requires feature level 2")
	}
}

// levelRunner divides the tests of each feature level among shardCount concurrent child processes. In one process, the
// programs that a test starts would inherit the other tests' descriptors.
type levelRunner struct{ tests *testing.M }

const shardCount = 2

func (r levelRunner) Run() int {
	if getFeatureLevel() < feature.Level2 {
		_ = flag.Set("test.skip", extendSkipPattern(level2TestPattern)) // Every string is valid.
	}
	if *selectedLevel != 0 || getFlag("test.bench") != "" || getFlag("test.list") != "" {
		return r.tests.Run()
	}
	names, err := runChild(feature.SupportedLevel, "-test.list=^Test")
	var children errgroup.Group
	for level := feature.Level1; level <= feature.SupportedLevel && err == nil; level++ {
		for shardIndex := range shardCount {
			children.Go(func() error { return runShard(level, shardIndex, strings.Fields(names)) })
		}
	}
	if err := cmp.Or(err, children.Wait()); err != nil {
		fmt.Println(err)
		return 1
	}
	return 0
}

func runShard(level feature.Level, shardIndex int, names []string) error {
	var otherNames []string
	for index, name := range names {
		if index%shardCount != shardIndex {
			otherNames = append(otherNames, "^"+name+"$")
		}
	}
	flags := []string{"-test.skip=" + extendSkipPattern(strings.Join(otherNames, "|"))}
	if level < feature.SupportedLevel {
		// The children's builds then come from the cache.
		if _, err := clustertest.BuildRelease(level); err != nil {
			return err
		}
		// Each test is reported once, at the newest level, unless it fails.
		flags = append(flags, "-test.v=false")
	}
	output, err := runChild(level, flags...)
	fmt.Printf("with -feature-level=%d:\n%s", level, output)
	return err
}

func runChild(level feature.Level, flags ...string) (string, error) {
	command := exec.Command(os.Args[0], slices.Concat(os.Args[1:], flags,
		[]string{"-test.testlogfile=", "-executable=" + clustertest.Executable, fmt.Sprint("-feature-level=", level)})...)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	output, err := command.CombinedOutput()
	return string(output), err
}

func getFlag(name string) string { return flag.Lookup(name).Value.String() }

func extendSkipPattern(pattern string) string {
	return strings.TrimSuffix(pattern+"|"+getFlag("test.skip"), "|")
}
