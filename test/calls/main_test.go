// Package calls_test times the client library's public calls on small and large inputs, against a cluster of real
// processes. A call that costs more on a large input than its work requires shows as a difference within one row.
package calls_test

import (
	"crypto/rand"
	"flag"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/cli/devcluster"
	"github.com/timbrel-animation/cowstore/test/clustertest"
)

var configPath = flag.String("config", "", "configuration file of a disposable cluster (default: start one)")

func TestMain(m *testing.M) { clustertest.Main(m) }

// BenchmarkCalls names its results CALL/INPUT. Calls that only return a field, such as Reader.Size, are left out.
func BenchmarkCalls(b *testing.B) {
	f := newFixture(b)
	files, directories := f.createFiles(), f.createDirectories()
	f.runCalls(clientCalls, input{"none", "/"})
	f.runCalls(readCalls, files...)
	f.runCalls(writeCalls, files...)
	f.runCalls(directoryCalls, directories...)
}

// call is one row of the results. measure prepares the input at path, and runs the benchmark loop.
type call struct {
	name    string
	measure func(f *fixture, path string)
}

// fixture is a benchmark with a client that has no data cache, so that every read reaches a block server.
type fixture struct {
	*testing.B
	configPath string
	client     *cowstore.Client
}

func newFixture(b *testing.B) *fixture {
	f := &fixture{B: b, configPath: *configPath}
	if f.configPath == "" {
		f.configPath = clustertest.Start(b, devcluster.Options{CatalogCount: 3, BlockServerCount: 6}).AdminConfigPath()
	}
	f.client = f.dialClient()
	b.Cleanup(func() { f.client.Close() })
	return f
}

func (f *fixture) dialClient() *cowstore.Client {
	config, err := cowstore.LoadConfig(f.configPath)
	require.NoError(f, err)
	client, err := cowstore.Dial(f.Context(), config, cowstore.WithCacheSize(0))
	require.NoError(f, err)
	return client
}

func (f *fixture) runCalls(calls []call, inputs ...input) {
	for _, call := range calls {
		for _, input := range inputs {
			f.Run(call.name+"/"+input.name, func(b *testing.B) { call.measure(&fixture{b, f.configPath, f.client}, input.path) })
		}
	}
}

func (f *fixture) repeatCall(run func() error) {
	for f.Loop() {
		require.NoError(f, run())
	}
}

func (f *fixture) commitTransaction(build func(*cowstore.Transaction) error) {
	require.NoError(f, getError(f.client.Update(f.Context(), build)))
}

func (f *fixture) repeatCommit(build func(*cowstore.Transaction) error) {
	for f.Loop() {
		f.commitTransaction(build)
	}
}

// openFile returns a Reader that is closed at the end of the benchmark.
func (f *fixture) openFile(path string) *cowstore.Reader {
	reader, err := f.client.Open(f.Context(), path)
	require.NoError(f, err)
	f.Cleanup(func() { reader.Close() })
	return reader
}

func generatePath() string { return "/calls/" + rand.Text() }

func getError[Result any](_ Result, err error) error { return err }
