package operations_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/test/clustertest"
)

// Each writer publishes a version, and then requires that a read returns it, while every node restarts in turn.
func TestRollingRestartUnderLoadFailsNoRequest(t *testing.T) {
	const writerCount = 8
	f := startFixture(t, 4)
	var isFinished atomic.Bool
	var publishCount atomic.Int64
	writers, ctx := errgroup.WithContext(t.Context())
	for index := range writerCount {
		client, path := f.Dial(t, cowstore.WithCacheSize(0)), fmt.Sprint("/file", index)
		f.putFile(path, 8)
		expected := f.contents[path]
		writers.Go(func() error {
			for !isFinished.Load() {
				if err := publishAndRead(ctx, client, path, expected, int(publishCount.Add(1))); err != nil {
					return err
				}
			}
			return nil
		})
	}

	for _, restarted := range slices.Concat(f.listNodes(catalogRole), f.listNodes(blockServerRole)) {
		require.NoError(t, f.StopNode(t.Context(), restarted.Name))
		targetCount := publishCount.Load() + 4*writerCount
		waitUntil(t, "publishing continues without "+restarted.Name, func() bool {
			return publishCount.Load() >= targetCount || ctx.Err() != nil
		})
		f.startNodes(restarted)
		waitForReadiness(t, restarted, http.StatusOK, "ok")
	}
	isFinished.Store(true)
	require.NoError(t, writers.Wait())
	f.WaitUntilHealthy(t)
	t.Logf("publish_count=%d", publishCount.Load())
}

// publishAndRead applies one patch both to the file and to expected, and compares the two.
func publishAndRead(ctx context.Context, client *cowstore.Client, path string, expected []byte, sequence int) error {
	patch, offset := []byte(fmt.Sprint(sequence)), sequence*clustertest.BlockSize%len(expected)
	copy(expected[offset:], patch)
	if _, err := client.Update(ctx, func(transaction *cowstore.Transaction) error {
		file, err := transaction.Edit(ctx, path)
		if err == nil {
			_, err = file.WriteAt(patch, int64(offset))
		}
		return err
	}); err != nil {
		return err
	}
	reader, err := client.Open(ctx, path)
	if err != nil {
		return err
	}
	defer reader.Close()
	actual, err := io.ReadAll(reader)
	if err == nil && !bytes.Equal(actual, expected) {
		return fmt.Errorf("%s has wrong content after sequence=%d", path, sequence)
	}
	return err
}
