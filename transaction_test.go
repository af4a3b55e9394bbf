package cowstore_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/testutil/clienttest"
)

func collectEntries(t *testing.T, entries iter.Seq2[cowstore.FileInfo, error]) (collected []cowstore.FileInfo) {
	for entry, err := range entries {
		require.NoError(t, err)
		collected = append(collected, entry)
	}
	return collected
}

func getError[T any](_ T, err error) error { return err }

func TestFilesOfATransactionFlushInParallelAndCommitAtomically(t *testing.T) {
	runClient(t, func(t *testing.T, cluster *clienttest.Cluster, client *clienttest.Client) {
		const fileCount = 10
		transaction := client.MustBegin()
		for index := range byte(fileCount) {
			file, err := transaction.Create(t.Context(), fmt.Sprintf("/shot/%d", index))
			require.NoError(t, err)
			require.NoError(t, getError(file.Write(clienttest.GenerateBlocks(index, 2))))
		}
		conflicting, err := transaction.Create(t.Context(), "/a")
		require.NoError(t, err)

		client.Link.TakeCallCounts()
		release := client.Link.HoldRequests(protocol.PutBlocks.Descriptor)
		wait := clienttest.StartCommits(t, transaction)
		synctest.Wait()
		require.Equal(t, 3*fileCount, client.Link.TakeCallCounts()["PutBlocks"])
		release()
		conflict, ok := errors.AsType[*cowstore.ConflictError](wait()[0])
		require.True(t, ok)
		require.Equal(t, "/a", conflict.Path)
		require.ErrorIs(t, getError(client.Stat(t.Context(), "/shot")), fs.ErrNotExist)

		conflicting.Discard()
		require.ErrorIs(t, conflicting.Truncate(1), fs.ErrClosed)
		result, err := transaction.Commit(t.Context())
		require.NoError(t, err)
		require.Equal(t, result.Files, collectEntries(t, client.ReadDir(t.Context(), "/shot")))
		cluster.CollectGarbage(t)
		for index := range byte(fileCount) {
			client.RequireContent(fmt.Sprintf("/shot/%d", index), clienttest.GenerateBlocks(index, 2))
		}
		requireNoGarbage(t, cluster, client, "/a", "/shot")
	})
}

func TestCloneSurvivesTheDeletionOfItsSource(t *testing.T) {
	runClient(t, func(t *testing.T, cluster *clienttest.Cluster, client *clienttest.Client) {
		reader, transaction := client.MustOpen("/a"), client.MustBegin()
		require.NoError(t, getError(transaction.CloneReader(reader, "/b")))
		require.NoError(t, reader.Close())
		client.MustUpdate(func(transaction *cowstore.Transaction) error { return transaction.Remove("/a") })
		time.Sleep(3 * leaseTTL)
		cluster.CollectGarbage(t)
		require.NoError(t, getError(transaction.Commit(t.Context())))
		client.RequireContent("/b", original)
	})
}

func TestFileReadsItsOwnWritesUntilTheTransactionFinishes(t *testing.T) {
	runClient(t, func(t *testing.T, cluster *clienttest.Cluster, client *clienttest.Client) {
		transaction, file := client.BeginEdit("/a", 1, []byte("patch"))
		require.NoError(t, file.Truncate(2*blockSize))
		require.NoError(t, getError(file.Seek(3, io.SeekEnd)))
		require.NoError(t, getError(io.WriteString(file, "tail")))
		require.NoError(t, file.Flush())
		actual, err := io.ReadAll(io.NewSectionReader(file, 0, file.Size()+1))
		require.NoError(t, err)
		require.Equal(t, slices.Concat(original[:blockSize], []byte("patch"), original[blockSize+5:2*blockSize],
			[]byte("\x00\x00\x00tail")), actual)
		client.RequireContent("/a", original)

		transaction.Abort()
		require.ErrorIs(t, getError(file.ReadAt(actual, 0)), fs.ErrClosed)
		require.ErrorIs(t, getError(file.Write(actual)), fs.ErrClosed)
		require.ErrorIs(t, getError(transaction.Commit(t.Context())), fs.ErrClosed)
		require.ErrorIs(t, getError(transaction.Edit(t.Context(), "/a")), fs.ErrClosed)
		requireNoGarbage(t, cluster, client, "/a")
	})
}

func TestReplaceUploadsOnlyChangedBlocks(t *testing.T) {
	runClient(t, func(t *testing.T, _ *clienttest.Cluster, client *clienttest.Client) {
		replaceFile := func(path string, content []byte) (uploadedBlockCount int, isModified bool) {
			before := client.Statistics().UploadedBytes
			client.MustUpdate(func(transaction *cowstore.Transaction) error {
				file, err := transaction.Replace(t.Context(), path)
				require.NoError(t, err)
				require.NoError(t, getError(file.ReadFrom(bytes.NewReader(content))))
				isModified, err = file.IsModified()
				return err
			})
			client.RequireContent(path, content)
			return int(client.Statistics().UploadedBytes-before) / blockSize, isModified
		}
		for _, step := range []struct {
			path               string
			content            []byte
			uploadedBlockCount int
			isModified         bool
		}{
			{"/a", original, 0, false},
			{"/a", original[:7*blockSize], 0, true},
			{"/a", slices.Concat(patchA, original[blockSize:7*blockSize]), 1, true},
			{"/new", original, 8, true},
		} {
			uploadedBlockCount, isModified := replaceFile(step.path, step.content)
			require.Equal(t, step.uploadedBlockCount, uploadedBlockCount)
			require.Equal(t, step.isModified, isModified)
		}
	})
}

func TestStalePreconditionsFailBeforeAnyUpload(t *testing.T) {
	runClient(t, func(t *testing.T, _ *clienttest.Cluster, client *clienttest.Client) {
		ctx, stale := t.Context(), cowstore.IfVersion(client.CommitEdit("/a", 0, patchA).Version)
		client.CommitEdit("/a", 1, patchB)
		transaction := client.MustBegin()
		require.ErrorIs(t, getError(transaction.Edit(ctx, "/a", stale)), cowstore.ErrConflict)
		require.ErrorIs(t, getError(transaction.Replace(ctx, "/a", cowstore.IfAbsent())), cowstore.ErrConflict)
		require.ErrorIs(t, getError(transaction.Replace(ctx, "/missing", stale)), cowstore.ErrConflict)
		require.ErrorIs(t, getError(transaction.Edit(ctx, "/missing")), fs.ErrNotExist)
		require.ErrorIs(t, getError(transaction.Replace(ctx, "/")), cowstore.ErrIsDirectory)

		client.CommitEdit("/a", 2, patchA, stale, cowstore.Merge())
		client.RequireContent("/a", patchA, patchB, patchA, original[3*blockSize:])
		time.Sleep(leaseTTL)
		require.ErrorIs(t, getError(transaction.Edit(ctx, "/a", stale, cowstore.Merge())), cowstore.ErrConflict)
	})
}

func TestInvalidArgumentsAreRefused(t *testing.T) {
	runClient(t, func(t *testing.T, cluster *clienttest.Cluster, client *clienttest.Client) {
		ctx := t.Context()
		transaction, file := client.BeginEdit("/a", 0, patchA, cowstore.Merge())
		require.NoError(t, transaction.Mkdir("/directory"))
		for name, err := range map[string]error{
			"relative path":          getError(transaction.Create(ctx, "a")),
			"invalid UTF-8":          getError(client.Stat(ctx, "/\xff")),
			"relative source":        transaction.Rename("a", "/b"),
			"inapplicable option":    transaction.Mkdir("/b", cowstore.Merge()),
			"two preconditions":      transaction.Copy("/a", "/b", cowstore.Force(), cowstore.IfVersion(1)),
			"remove if absent":       transaction.Remove("/a", cowstore.IfAbsent()),
			"merge with attributes":  getError(transaction.Edit(ctx, "/a", cowstore.Merge(), cowstore.WithMode(0o600))),
			"merge with force":       getError(transaction.Edit(ctx, "/a", cowstore.Merge(), cowstore.Force())),
			"reader of other client": getError(transaction.CloneReader(cluster.Dial(t).MustOpen("/a"), "/b")),
			"negative offset":        getError(file.WriteAt(patchA, -1)),
			"negative seek":          getError(file.Seek(-1, io.SeekStart)),
			"no catalog address":     getError(cowstore.Dial(ctx, cowstore.Config{})),
		} {
			require.ErrorIs(t, err, fs.ErrInvalid, name)
		}
		require.ErrorIs(t, getError(transaction.Commit(ctx)), fs.ErrInvalid, "Merge with a second operation")
		client.RequireContent("/a", original)
	})
}

func TestRenameRemoveAndRestoreContinueTheHistory(t *testing.T) {
	runClient(t, func(t *testing.T, _ *clienttest.Cluster, client *clienttest.Client) {
		client.PutFile("/a.tmp", patchA)
		client.MustUpdate(func(transaction *cowstore.Transaction) error {
			return errors.Join(transaction.Rename("/a.tmp", "/a", cowstore.Force()), transaction.Remove("/a"))
		})
		history := collectEntries(t, client.History(t.Context(), "/a"))
		require.Len(t, history, 2)
		reader, err := client.OpenVersion(t.Context(), "/a", history[0].Version)
		require.NoError(t, err)
		require.EqualValues(t, blockSize, reader.Size())

		client.MustUpdate(func(transaction *cowstore.Transaction) error {
			return transaction.Restore("/a", cowstore.SourceVersion(history[1].Version))
		})
		client.RequireContent("/a", original)
	})
}

func TestCloneInheritsAttributesThatItsOptionsOverride(t *testing.T) {
	runClient(t, func(t *testing.T, _ *clienttest.Cluster, client *clienttest.Client) {
		const mode = fs.ModeSetgid | 0o750
		modified := time.Unix(1_000_000_000, 5)
		client.MustUpdate(func(transaction *cowstore.Transaction) error {
			return transaction.SetAttributes("/a", cowstore.WithMode(mode),
				cowstore.WithExtendedAttribute("user.kept", []byte("1")), cowstore.WithExtendedAttribute("user.removed", nil))
		})
		client.MustUpdate(func(transaction *cowstore.Transaction) error {
			return getError(transaction.Clone(t.Context(), "/a", "/b",
				cowstore.WithModifiedTime(modified), cowstore.WithoutExtendedAttribute("user.removed")))
		})
		info, err := client.Stat(t.Context(), "/b")
		require.NoError(t, err)
		require.Equal(t, mode, info.Mode)
		require.Equal(t, modified, info.ModifiedTime)
		require.Equal(t, map[string][]byte{"user.kept": []byte("1")}, info.ExtendedAttributes)
	})
}

func TestCloneDirectoryIsIndependentOfItsSource(t *testing.T) {
	runClient(t, func(t *testing.T, _ *clienttest.Cluster, client *clienttest.Client) {
		client.PutFile("/shot/scene/a", original)
		info, err := client.CloneDirectory(t.Context(), "/shot", "/job")
		require.NoError(t, err)
		require.Equal(t, cowstore.TypeDirectory, info.Type)
		client.CommitEdit("/shot/scene/a", 0, patchA)
		client.RequireContent("/job/scene/a", original)
		require.ErrorIs(t, getError(client.CloneDirectory(t.Context(), "/shot", "/job")), cowstore.ErrConflict)
	})
}
