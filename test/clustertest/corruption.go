package clustertest

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// CorruptCopies changes the first byte of each stored copy of content, and returns their number.
func (c *Cluster) CorruptCopies(t testing.TB, content []byte) (copyCount int) {
	content = bytes.TrimRight(content, "\x00") // A block is stored without its trailing zeros.
	nodes, err := c.ListNodes()
	require.NoError(t, err)
	for _, node := range nodes {
		require.NoError(t, filepath.WalkDir(node.DataDirectory, func(path string, _ fs.DirEntry, _ error) error {
			stored, _ := os.ReadFile(path)
			offset := bytes.Index(stored, content)
			if offset < 0 {
				return nil
			}
			copyCount++
			file, err := os.OpenFile(path, os.O_WRONLY, 0)
			require.NoError(t, err)
			_, err = file.WriteAt([]byte{^content[0]}, int64(offset))
			return errors.Join(err, file.Close())
		}))
	}
	return copyCount
}
