package cowstore_test

import (
	"errors"
	"io/fs"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/testutil/clienttest"
)

func TestForcedCloneInheritsAttributesOnlyIfItCreatesTheFile(t *testing.T) {
	runClient(t, func(t *testing.T, _ *clienttest.Cluster, client *clienttest.Client) {
		client.PutFile("/source", patchA, cowstore.WithMode(0o700))
		client.PutFile("/removed", nil)
		expectedModes := map[string]fs.FileMode{"/absent": 0o700, "/removed": 0o700, "/a": 0o644, "/copied": 0o644}
		client.MustUpdate(func(transaction *cowstore.Transaction) error {
			require.NoError(t, errors.Join(transaction.Remove("/removed"), transaction.Copy("/a", "/copied")))
			for path := range expectedModes {
				require.NoError(t, getError(transaction.Clone(t.Context(), "/source", path, cowstore.Force())))
			}
			return nil
		})
		for path, expected := range expectedModes {
			require.Equal(t, expected, client.MustOpen(path).Info().Mode.Perm(), path)
			client.RequireContent(path, patchA)
		}
	})
}

func TestConflictOfARenameDescribesItsChangedSource(t *testing.T) {
	runClient(t, func(t *testing.T, _ *clienttest.Cluster, client *clienttest.Client) {
		old, current := client.PutFile("/b", patchA), client.PutFile("/b", patchB)
		_, err := client.Update(t.Context(), func(transaction *cowstore.Transaction) error {
			return transaction.Rename("/b", "/a", cowstore.Force(), cowstore.SourceVersion(old.Version))
		})
		require.NotErrorIs(t, err, fs.ErrExist)
		var conflict *cowstore.ConflictError
		require.ErrorAs(t, err, &conflict)
		require.Equal(t, "/b", conflict.Path)
		require.Equal(t, current.Version, conflict.Current.Version)
	})
}

func TestEvalSymlinksAcceptsEveryReadablePath(t *testing.T) {
	runClient(t, func(t *testing.T, _ *clienttest.Cluster, client *clienttest.Client) {
		directory := client.MustUpdate(func(transaction *cowstore.Transaction) error {
			return errors.Join(transaction.Symlink("../a", "/d/link"), transaction.Mkdir("/d", cowstore.Force()))
		})
		deepPath := strings.Repeat("/d", limits.MaxPathDepth+1)
		inodePath := cowstore.JoinInodePath(directory.Inode, "link")
		for path, expected := range map[string]string{inodePath: "/a", deepPath: deepPath} {
			actual, err := client.EvalSymlinks(t.Context(), path, true)
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
	})
}

func TestCheckThatCannotRunReportsNoDamage(t *testing.T) {
	runClient(t, func(t *testing.T, _ *clienttest.Cluster, client *clienttest.Client) {
		client.CommitEdit("/a", 0, []byte("x"))
		reader := client.MustOpen("/a")
		client.Link.SetInterceptor(protocol.CheckBlock.Descriptor, clienttest.RefuseRequest)
		require.ErrorIs(t, getError(reader.IsIntact()), cowstore.ErrUnavailable)

		time.Sleep(time.Minute)
		client.Link.SetInterceptor(protocol.ComputeSignatures.Descriptor, clienttest.RefuseRequest)
		differences, err := reader.CompareBlock(0, slices.Concat([]byte("x"), original[1:blockSize]))
		require.NoError(t, err)
		require.Empty(t, differences)
	})
}

func TestBlockWithARepeatedRangeEqualsItself(t *testing.T) {
	cluster := clienttest.NewClusterWithBlockSize(64 << 10)
	t.Cleanup(cluster.Close)
	client, base := cluster.Dial(t), clienttest.GenerateBlocks(1, 256)
	client.PutFile("/a", base)
	expected := slices.Concat(base[:30_000], base[10_000:])
	client.MustUpdate(func(transaction *cowstore.Transaction) error {
		file, err := transaction.Replace(t.Context(), "/a")
		require.NoError(t, err)
		return getError(file.Write(expected))
	})
	expected[0]++
	client.CommitEdit("/a", 0, expected[:1])
	differences, err := client.MustOpen("/a").CompareBlock(0, expected[:64<<10])
	require.NoError(t, err)
	require.Empty(t, differences)
}
