package cowstore_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/testutil/clienttest"
)

func TestFirstPatchesOfCloneOfAgedFileCopyNoBlock(t *testing.T) {
	const blockCount, blockSize = 64, clienttest.BlockSize
	content := clienttest.GenerateBlocks(1, blockCount)
	clienttest.RunWithFile(t, "/aged", content, func(t *testing.T, _ *clienttest.Cluster, client *clienttest.Client) {
		ctx, random := t.Context(), rand.New(rand.NewPCG(1, 1))
		// patchFile returns the bytes that it has uploaded.
		patchFile := func(open func(*cowstore.Transaction) (*cowstore.File, error)) uint64 {
			initialBytes := client.Statistics().UploadedBytes
			client.MustUpdate(func(transaction *cowstore.Transaction) error {
				file, err := open(transaction)
				if err == nil {
					patch := bytes.Repeat([]byte{byte(1 + random.IntN(255))}, blockSize/4)
					_, err = file.WriteAt(patch, random.Int64N(blockCount)*int64(blockSize)+1)
				}
				return err
			})
			return client.Statistics().UploadedBytes - initialBytes
		}
		editFile := func(path string) uint64 {
			return patchFile(func(transaction *cowstore.Transaction) (*cowstore.File, error) {
				return transaction.Edit(ctx, path)
			})
		}
		patchBytes := editFile("/aged")
		for range blockCount {
			editFile("/aged")
		}
		for index := range 10 {
			clonePath, copyPath := fmt.Sprint("/clone-", index), fmt.Sprint("/copy-", index)
			cloneBytes := patchFile(func(transaction *cowstore.Transaction) (*cowstore.File, error) {
				return transaction.Clone(ctx, "/aged", clonePath)
			})
			client.MustUpdate(func(transaction *cowstore.Transaction) error { return transaction.Copy("/aged", copyPath) })
			require.Less(t, cloneBytes, patchBytes+uint64(blockSize)/2)
			for range 3 {
				require.Less(t, editFile(copyPath), patchBytes+uint64(blockSize)/2)
			}
		}
	})
}
