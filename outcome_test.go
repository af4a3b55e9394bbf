package cowstore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/testutil/clienttest"
)

func TestResolveDoesNotWaitForADroppedResult(t *testing.T) {
	clienttest.RunWithFile(t, "/f", nil, func(t *testing.T, _ *clienttest.Cluster, client *clienttest.Client) {
		transaction := client.MustBegin()
		require.NoError(t, transaction.Remove("/f"))
		_, err := transaction.Commit(t.Context())
		require.NoError(t, err)
		// In virtual time, a renewal reports the result as received.
		time.Sleep(10 * time.Minute)
		_, err = client.Resolve(t.Context(), transaction.ID())
		require.ErrorIs(t, err, cowstore.ErrOutcomeUnknown)
		require.ErrorContains(t, err, "no longer stored")
		require.NotContains(t, err.Error(), "no catalog leader answered")
	})
}
