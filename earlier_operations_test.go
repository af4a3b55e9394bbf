package cowstore_test

import (
	"errors"
	"fmt"
	"io/fs"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/testutil/clienttest"
)

const cloneCount = 40

// forEachPath calls stage with cloneCount paths in directory, until it fails.
func forEachPath(directory string, stage func(path string) error) (err error) {
	for index := 0; index < cloneCount && err == nil; index++ {
		err = stage(fmt.Sprint(directory, "/", index))
	}
	return err
}

func copyFiles(transaction *cowstore.Transaction, directory string) error {
	return forEachPath(directory, func(path string) error { return transaction.Copy("/a", path, cowstore.Force()) })
}

func stageForcedClones(t *testing.T, transaction *cowstore.Transaction, directory string) error {
	return forEachPath(directory, func(path string) error {
		return getError(transaction.Clone(t.Context(), "/source", path, cowstore.Force()))
	})
}

func requireClones(t *testing.T, client *clienttest.Client, directory string, expectedMode fs.FileMode) {
	require.NoError(t, forEachPath(directory, func(path string) error {
		require.Equal(t, expectedMode, client.MustOpen(path).Info().Mode.Perm(), path)
		client.RequireContent(path, patchA)
		return nil
	}))
}

func TestForcedClonesAfterOtherOperationsNeedOneCommit(t *testing.T) {
	type transaction = cowstore.Transaction
	for name, test := range map[string]struct {
		directory    string
		expectedMode fs.FileMode
		stage        func(*transaction) error
	}{
		"moved in":   {"/new", 0o644, func(t *transaction) error { return t.Rename("/old", "/new") }},
		"moved away": {"/old", 0o700, func(t *transaction) error { return t.Rename("/old", "/new") }},
		"moved twice": {"/old", 0o644, func(t *transaction) error {
			return errors.Join(t.Rename("/old", "/new"), t.Rename("/new", "/old"))
		}},
		"copied": {"/new", 0o644, func(t *transaction) error { return copyFiles(t, "/new") }},
		"removed and copied": {"/old", 0o644, func(t *transaction) error {
			return errors.Join(t.Remove("/old", cowstore.Recursive()), copyFiles(t, "/old"))
		}},
		"restored": {"/deleted", 0o644, func(t *transaction) error { return t.Restore("/deleted", cowstore.Recursive()) }},
	} {
		t.Run(name, func(t *testing.T) {
			runClient(t, func(t *testing.T, _ *clienttest.Cluster, client *clienttest.Client) {
				client.PutFile("/source", patchA, cowstore.WithMode(0o700))
				client.MustUpdate(func(t *transaction) error {
					return errors.Join(copyFiles(t, "/old"), copyFiles(t, "/deleted"))
				})
				client.MustUpdate(func(t *transaction) error { return t.Remove("/deleted", cowstore.Recursive()) })
				client.Link.TakeCallCounts()
				client.MustUpdate(func(transaction *transaction) error {
					return errors.Join(test.stage(transaction), stageForcedClones(t, transaction, test.directory))
				})
				require.Equal(t, 1, client.Link.TakeCallCounts()["Commit"])
				requireClones(t, client, test.directory, test.expectedMode)
			})
		})
	}
}

func TestForcedClonesBesideAnotherWriterOfAllPaths(t *testing.T) {
	runClient(t, func(t *testing.T, cluster *clienttest.Cluster, client *clienttest.Client) {
		client.PutFile("/source", patchA, cowstore.WithMode(0o700))
		other, commitCount := cluster.Dial(t), 0
		client.Link.SetInterceptor(protocol.Commit.Descriptor, func(deliver clienttest.Deliver) (rpc.Message, error) {
			commitCount++
			other.MustUpdate(func(transaction *cowstore.Transaction) error { return copyFiles(transaction, "/d") })
			return deliver()
		})
		client.MustUpdate(func(transaction *cowstore.Transaction) error { return stageForcedClones(t, transaction, "/d") })
		require.Less(t, commitCount, cloneCount/2)
		requireClones(t, client, "/d", 0o644)
	})
}

func TestForcedClonesAfterARemovalByInodePathInheritAttributes(t *testing.T) {
	runClient(t, func(t *testing.T, _ *clienttest.Cluster, client *clienttest.Client) {
		client.PutFile("/source", patchA, cowstore.WithMode(0o700))
		client.MustUpdate(func(transaction *cowstore.Transaction) error { return copyFiles(transaction, "/d/e") })
		directory, err := client.Stat(t.Context(), "/d")
		require.NoError(t, err)
		client.MustUpdate(func(transaction *cowstore.Transaction) error {
			return errors.Join(transaction.Remove(cowstore.JoinInodePath(directory.Inode, "e"), cowstore.Recursive()),
				stageForcedClones(t, transaction, "/d/e"))
		})
		requireClones(t, client, "/d/e", 0o700)
	})
}

func TestCloneSavedWithForceInheritsAttributes(t *testing.T) {
	runClient(t, func(t *testing.T, _ *clienttest.Cluster, client *clienttest.Client) {
		client.PutFile("/source", patchA, cowstore.WithMode(0o700))
		for path, expected := range map[string]fs.FileMode{"/absent": 0o700, "/a": 0o644} {
			committed := client.MustUpdate(func(transaction *cowstore.Transaction) error {
				file, err := transaction.Clone(t.Context(), "/source", "/first")
				require.NoError(t, err)
				return file.SaveAs(path, cowstore.Force())
			})
			require.Equal(t, expected, committed.Mode.Perm(), path)
		}
	})
}

func TestConflictOfARenameAfterAnEarlierMoveOfItsSource(t *testing.T) {
	for name, isSourceCurrent := range map[string]bool{"current source": true, "changed source": false} {
		t.Run(name, func(t *testing.T) {
			runClient(t, func(t *testing.T, _ *clienttest.Cluster, client *clienttest.Client) {
				required, current := client.PutFile("/staging/f", patchA), client.PutFile("/staging/f", patchB)
				expectedPath := "/shot/f"
				if isSourceCurrent {
					required, current, expectedPath = current, client.MustOpen("/a").Info(), "/a"
				}
				_, err := client.Update(t.Context(), func(transaction *cowstore.Transaction) error {
					return errors.Join(transaction.Rename("/staging", "/shot"),
						transaction.Rename("/shot/f", "/a", cowstore.SourceVersion(required.Version)))
				})
				var conflict *cowstore.ConflictError
				require.ErrorAs(t, err, &conflict)
				require.Equal(t, expectedPath, conflict.Path)
				require.NotNil(t, conflict.Current)
				require.Equal(t, current.Version, conflict.Current.Version)
				require.Equal(t, isSourceCurrent, errors.Is(err, fs.ErrExist))
			})
		})
	}
}

func TestConflictBetweenTwoEditsOfOneTransactionIsFinal(t *testing.T) {
	runClient(t, func(t *testing.T, cluster *clienttest.Cluster, client *clienttest.Client) {
		transaction, _ := client.BeginEdit("/a", 0, patchA, cowstore.Rebase())
		require.NoError(t, getError(transaction.Edit(t.Context(), "/a", cowstore.Rebase())))
		other, commitCount := cluster.Dial(t), 0
		client.Link.SetInterceptor(protocol.Commit.Descriptor, func(deliver clienttest.Deliver) (rpc.Message, error) {
			response, err := deliver()
			if commitCount++; commitCount < 20 {
				other.CommitEdit("/a", 1, clienttest.GenerateBlocks(byte(commitCount), 1), cowstore.Rebase())
			}
			return response, err
		})
		require.ErrorIs(t, getError(transaction.Commit(t.Context())), cowstore.ErrConflict)
		require.Equal(t, 1, commitCount)
	})
}

func TestConflictWithAPathThatAnEarlierOperationCreatedMatchesErrExist(t *testing.T) {
	runClient(t, func(t *testing.T, _ *clienttest.Cluster, client *clienttest.Client) {
		_, err := client.Update(t.Context(), func(transaction *cowstore.Transaction) error {
			return errors.Join(transaction.Symlink("target", "/p"), transaction.Rename("/a", "/p"))
		})
		require.ErrorIs(t, err, fs.ErrExist)
	})
}
