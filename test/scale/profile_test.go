package scale_test

import (
	"errors"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"runtime/pprof"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/timbrel-animation/cowstore/internal/cli/devcluster"
)

var profileDirectory = flag.String("profile-directory", "", "receives the CPU profiles of each measurement of a rate")

// getProfileAddress uses the port that is reserved for node's metrics, on another loopback address.
func getProfileAddress(node devcluster.Node) string {
	return strings.Replace(node.MetricsAddress, "127.0.0.1", "127.0.0.2", 1)
}

// startProfiles profiles node for loadDuration, and this process until stop is called.
func startProfiles(b *testing.B, node devcluster.Node, name string) (stop func()) {
	if *profileDirectory == "" {
		return func() {}
	}
	createFile := func(process string) *os.File {
		file, err := os.Create(filepath.Join(*profileDirectory, name+"-"+process+".pprof"))
		require.NoError(b, err)
		return file
	}
	clientFile, nodeFile := createFile("client"), createFile(node.Name)
	require.NoError(b, pprof.StartCPUProfile(clientFile))
	var group errgroup.Group
	group.Go(func() error {
		response, err := http.Get(
			fmt.Sprintf("http://%s/debug/pprof/profile?seconds=%.0f", getProfileAddress(node), loadDuration.Seconds()))
		if err != nil {
			return err
		}
		defer response.Body.Close()
		_, err = io.Copy(nodeFile, response.Body)
		return err
	})
	return func() {
		pprof.StopCPUProfile()
		require.NoError(b, errors.Join(group.Wait(), clientFile.Close(), nodeFile.Close()))
	}
}
