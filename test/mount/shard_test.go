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

	"github.com/timbrel-animation/cowstore/test/clustertest"
)

// shardRunner divides the tests among shardCount concurrent child processes, unless -run selects some. In one process,
// the programs that a test starts would inherit the other tests' descriptors.
type shardRunner struct{ tests *testing.M }

const shardCount = 4

func (r shardRunner) Run() int {
	if getFlag("test.run") != "" || getFlag("test.bench") != "" || getFlag("test.list") != "" {
		return r.tests.Run()
	}
	names, err := runChild("-test.list=^Test")
	var children errgroup.Group
	for shardIndex := 0; shardIndex < shardCount && err == nil; shardIndex++ {
		children.Go(func() error { return runShard(shardIndex, strings.Fields(names)) })
	}
	if err := cmp.Or(err, children.Wait()); err != nil {
		fmt.Println(err)
		return 1
	}
	return 0
}

func runShard(shardIndex int, names []string) error {
	var shardNames []string
	for index := shardIndex; index < len(names); index += shardCount {
		shardNames = append(shardNames, names[index])
	}
	output, err := runChild("-test.run=^(" + strings.Join(shardNames, "|") + ")$")
	fmt.Print(output)
	return err
}

func runChild(flags ...string) (string, error) {
	command := exec.Command(os.Args[0], slices.Concat(os.Args[1:], flags,
		[]string{"-test.testlogfile=", "-executable=" + clustertest.Executable})...)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	output, err := command.CombinedOutput()
	return string(output), err
}

func getFlag(name string) string { return flag.Lookup(name).Value.String() }
