package bench

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/cli/bench/load"
	"github.com/timbrel-animation/cowstore/internal/cli/synthetic"
	"github.com/timbrel-animation/cowstore/internal/testutil/clienttest"
)

func TestReadMustIncludeAnEarlierCommitThatHasNotReturned(t *testing.T) {
	const size, responseDelay = 100, 10 * time.Second
	initial, earlier, later := newWrite(0, size), newWrite(10, 20), newWrite(50, 20)
	for expectedMismatchCount, stored := range []synthetic.Content{{initial, earlier, later}, {initial, later}} {
		content, err := io.ReadAll(stored.NewReader())
		require.NoError(t, err)
		clienttest.RunWithFile(t, "/f", nil, func(t *testing.T, _ *clienttest.Cluster, client *clienttest.Client) {
			base := client.PutFile("/f", []byte("base")).Version
			source := newTrackedFile(file{"/f", synthetic.Content{initial}}, base)
			trackCommit := func(write synthetic.Write, version cowstore.Version, delay time.Duration) {
				assert.NoError(t, source.trackCommit(base, []synthetic.Write{write}, func() (cowstore.CommitResult, error) {
					time.Sleep(delay)
					return cowstore.CommitResult{Files: []cowstore.FileInfo{{Version: version}}}, nil
				}))
			}
			go trackCommit(earlier, client.PutFile("/f", []byte("earlier")).Version, responseDelay)
			trackCommit(later, client.PutFile("/f", content).Version, 0)
			synctest.Wait()

			pool := readerPool{client: client.Client}
			readBlock := func(ctx context.Context, worker *load.Worker) (int64, error) {
				opened, err := pool.acquireVersion(ctx, source)
				if err != nil {
					return 0, err
				}
				defer opened.releaseReference()
				return opened.readBlock(ctx, worker, 0, size)
			}
			report := load.Run(t.Context(), load.Workload{Read: readBlock, BurstSize: 1}, load.Options{})
			time.Sleep(responseDelay)
			require.EqualValues(t, expectedMismatchCount, report.MismatchCount, report.ErrorSamples)
			require.Zero(t, report.ErrorCount)
			require.Less(t, report.ReadP99Milliseconds, 1000.0)
		})
	}
}
