package mount_test

import (
	"cmp"
	"flag"
	"fmt"
	"os"
	"os/exec"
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

// levelRunner runs the tests at the newest feature level, and concurrently at each earlier one in a child process. In
// one process, the programs that a test starts would inherit the other tests' descriptors.
type levelRunner struct{ tests *testing.M }

func (r levelRunner) Run() int {
	if getFeatureLevel() < feature.Level2 {
		_ = flag.Set("test.skip", level2TestPattern) // Every string is valid.
	}
	if *selectedLevel != 0 || flag.Lookup("test.bench").Value.String() != "" {
		return r.tests.Run()
	}
	var children errgroup.Group
	for level := feature.Level1; level < feature.SupportedLevel; level++ {
		children.Go(func() error {
			command := exec.Command(os.Args[0], os.Args[1:]...)
			command.Args = append(command.Args,
				"-test.testlogfile=", "-test.v=false", "-executable="+clustertest.Executable, fmt.Sprint("-feature-level=", level))
			command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
			if output, err := command.CombinedOutput(); err != nil {
				return fmt.Errorf("with -feature-level=%d: %w\n%s", level, err, output)
			}
			return nil
		})
	}
	exitCode := r.tests.Run()
	if err := children.Wait(); err != nil {
		fmt.Println(err)
		return 1
	}
	return exitCode
}
