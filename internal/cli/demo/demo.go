// Package demo runs the main job on a temporary cluster of real processes, and checks every result.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/cli/devcluster"
)

// demoTimeout only ends a demo that would otherwise hang.
const demoTimeout = 3 * time.Minute

// Run creates a cluster in the temporary directory, reports each step to output, and removes the cluster, also after
// a failure or a cancellation. The nodes run executable.
func Run(ctx context.Context, executable string, output io.Writer) (err error) {
	ctx, cancel := context.WithTimeout(ctx, demoTimeout)
	defer cancel()
	directory, err := os.MkdirTemp("", "cowstore-demo-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	cluster, err := devcluster.Create(directory, executable, devcluster.Options{
		CatalogCount:     3,
		BlockServerCount: 6,
		// The timers are shortened so that space returns in seconds instead of hours.
		Settings: []string{
			fmt.Sprint("block_size=", blockSize), "epoch_interval=100ms", "lease_ttl=10s",
			"retention=0", "grace_period=500ms", "cycle_interval=1s",
		},
	})
	if err != nil {
		return err
	}
	cluster.ExitWithParent = true
	defer func() { err = errors.Join(err, cluster.Down(context.WithoutCancel(ctx))) }()
	configuration, err := cowstore.LoadConfig(cluster.AdminConfigPath())
	if err != nil {
		return err
	}
	// Without a cache, every check reads from the block servers.
	client, err := cowstore.Dial(ctx, configuration, cowstore.WithCacheSize(0))
	if err != nil {
		return err
	}
	defer client.Close()
	return runSteps(ctx, (&scenario{cluster: cluster, client: client}).listSteps(), output)
}

// step is one action with its checks. run returns a line that describes what was observed.
type step struct {
	title string
	run   func(context.Context) (string, error)
}

func runSteps(ctx context.Context, steps []step, output io.Writer) error {
	for index, current := range steps {
		fmt.Fprintf(output, "%d. %s\n", index+1, current.title)
		start := time.Now()
		observation, err := current.run(ctx)
		if err != nil {
			return fmt.Errorf("step %d (%s): %w", index+1, current.title, err)
		}
		fmt.Fprintf(output, "   %s [%s]\n", observation, time.Since(start).Round(time.Millisecond))
	}
	return nil
}
