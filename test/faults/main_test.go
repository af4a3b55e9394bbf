package main

import (
	"context"
	"errors"
	"io"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/cli/devcluster"
	"github.com/timbrel-animation/cowstore/internal/cli/synthetic"
	"github.com/timbrel-animation/cowstore/test/faults/harness"
	"github.com/timbrel-animation/cowstore/test/faults/history"
	"github.com/timbrel-animation/cowstore/test/faults/nemesis"
)

const (
	// toolVariable makes the test binary act as the fault tool, in the nodes and recorders that it starts.
	toolVariable = "COWSTORE_FAULTS_TOOL"
	// testDirectory holds the files that a test writes itself, beside those of the recorder.
	testDirectory = "/test"
	testFileSize  = 1 << 20
	testLeaseTTL  = 10 * time.Second
	// testTimeout is long, so that only a hang reaches it on a loaded machine.
	testTimeout = 2 * time.Minute
)

func TestMain(m *testing.M) {
	if os.Getenv(toolVariable) != "" {
		main()
		return
	}
	if err := os.Setenv(toolVariable, "1"); err != nil {
		panic(err)
	}
	m.Run()
}

func newTestOptions(blockServerCount int) nemesis.Options {
	options := newClusterOptions("epoch_interval=100ms", "retention=500ms", "grace_period=200ms", "cycle_interval=1s",
		"lease_ttl="+testLeaseTTL.String())
	options.BlockServerCount, options.ProxyCount = blockServerCount, 0
	return options
}

// scenario is a cluster under recorded load.
type scenario struct {
	*nemesis.Cluster
	*require.Assertions
	ctx    context.Context
	client *cowstore.Client
	output io.Writer
}

// runScenario runs script under load. The cluster must then repair itself, the record must keep every promise, and no
// block may remain after all files are deleted.
func runScenario(t *testing.T, cluster nemesis.Options, script func(*scenario)) harness.Report {
	t.Parallel()
	directory, err := os.MkdirTemp("", "cowstore-faults-test-")
	require.NoError(t, err)
	t.Log("if this test fails, its records and logs are kept in", directory)
	options := harness.Options{
		Directory: directory, Cluster: cluster, RecorderCount: 1, Seed: 1, SpaceDeadline: testTimeout,
		RecorderArguments: []string{
			"--rate", "6", "--groups", "8", "--clients", "2", "--slow-clients", "1", "--hold", "6s", "--timeout", "5s",
		},
	}
	report, err := harness.Run(t.Context(), options, func(ctx context.Context, started *nemesis.Cluster) error {
		s := &scenario{Cluster: started, Assertions: require.New(t), ctx: ctx, output: t.Output()}
		s.client = s.dialClient(testTimeout)
		defer s.client.Close()
		s.putFile("initial")
		script(s)
		s.requireFile("initial")
		return s.updateFiles(func(transaction *cowstore.Transaction) error {
			return transaction.Remove(testDirectory, cowstore.Recursive())
		})
	})
	require.NoError(t, errors.Join(err, judgeResult(&report.Result, nil)), "violations: %+v", report.Violations)
	require.Positive(t, report.Loads[0].PublishesPerSecond)
	require.NoError(t, os.RemoveAll(directory))
	return report
}

func (s *scenario) dialClient(timeout time.Duration) *cowstore.Client {
	configuration, err := cowstore.LoadConfig(s.AdminConfigPath())
	s.NoError(err)
	client, err := cowstore.Dial(s.ctx, configuration, cowstore.WithCacheSize(0), cowstore.WithTimeout(timeout))
	s.NoError(err)
	return client
}

func (s *scenario) listBlockServers() []string { return s.ListNames(devcluster.RoleBlockServer) }

// listCatalogs returns the leader first.
func (s *scenario) listCatalogs() []string {
	names, err := s.ListCatalogs(s.ctx)
	s.NoError(err)
	return names
}

// runDuring keeps fault in effect on target while action runs.
func (s *scenario) runDuring(fault nemesis.Fault, target string, action func()) {
	s.NoError(fault.RunDuring(s.ctx, s.Cluster, target, func() error {
		action()
		return nil
	}))
}

func (s *scenario) updateFiles(build func(*cowstore.Transaction) error) error {
	_, err := s.client.Update(s.ctx, build)
	return err
}

func getTestPath(name string) string { return testDirectory + "/" + name }

func getTestContent(name string) synthetic.Content {
	return synthetic.Content{{Seed: uint64(history.ComputeChecksum([]byte(name))), Length: testFileSize}}
}

func (s *scenario) uploadFile(transaction *cowstore.Transaction, name string) error {
	file, err := transaction.Create(s.ctx, getTestPath(name))
	if err != nil {
		return err
	}
	return errors.Join(getTestContent(name)[0].ApplyTo(file), file.Flush())
}

func (s *scenario) tryPutFile(name string) error {
	return s.updateFiles(func(transaction *cowstore.Transaction) error { return s.uploadFile(transaction, name) })
}

func (s *scenario) putFile(name string) { s.NoError(s.tryPutFile(name)) }

// beginUpload uploads a file, and returns the function that commits it and reads it back.
func (s *scenario) beginUpload(name string) (commitUpload func()) {
	transaction, err := s.client.Begin(s.ctx)
	s.NoError(err)
	s.NoError(s.uploadFile(transaction, name))
	return func() {
		_, err := transaction.Commit(s.ctx)
		s.NoError(err)
		s.requireFile(name)
	}
}

func (s *scenario) requireFile(name string) {
	reader, err := s.client.Open(s.ctx, getTestPath(name))
	s.NoError(err)
	defer reader.Close()
	s.NoError(getTestContent(name).VerifyStream(reader))
}
