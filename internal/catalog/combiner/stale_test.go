package combiner_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/testutil/clienttest"
)

// Another commit gives block 0 slices, so only its content tells whether a patch of that block conflicts.
func TestStalePatchConflictsOnlyIfTheContentHasChanged(t *testing.T) {
	for name, test := range map[string]struct {
		written, appended []byte
		mode              cowstore.OperationOption
		expected          error
	}{
		"equal bytes":             {original[:9], nil, cowstore.Merge(), nil},
		"equal bytes, grown":      {original[:9], patchB, cowstore.MergeAppends(), nil},
		"grown without allowance": {original[:9], patchB, cowstore.Merge(), cowstore.ErrConflict},
		"other bytes":             {patchB[:9], patchB, cowstore.MergeAppends(), cowstore.ErrConflict},
	} {
		t.Run(name, func(t *testing.T) {
			runCombiner(t, func(t *testing.T, _ *clienttest.Cluster, client *clienttest.Client) {
				transaction := client.MustBegin()
				file, err := transaction.Edit(t.Context(), "/a", test.mode)
				require.NoError(t, err)
				_, err = file.WriteAt(patchA[:100], 100)
				require.NoError(t, err)
				client.CommitEdit("/a", 0, patchA[:9])
				client.CommitEdit("/a", 0, test.written)
				client.CommitEdit("/a", 64, test.appended)

				_, err = transaction.Commit(t.Context())
				require.ErrorIs(t, err, test.expected)
				expected := slices.Concat(test.written, original[9:], test.appended)
				if err == nil {
					copy(expected[100:], patchA[:100])
				}
				client.RequireContent("/a", expected)
			})
		})
	}
}
