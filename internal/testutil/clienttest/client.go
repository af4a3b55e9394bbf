package clienttest

import (
	"bytes"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
)

// User is the name under which Dial connects.
const User = "artist"

// RunWithFile calls test with a new Cluster and the Client that has put content at path. They run on the virtual clock
// of testing/synctest, where time.Sleep passes epochs and lease periods at once.
func RunWithFile(t *testing.T, path string, content []byte, test func(*testing.T, *Cluster, *Client)) {
	synctest.Test(t, func(t *testing.T) {
		cluster := NewCluster()
		t.Cleanup(cluster.Close)
		client := cluster.Dial(t)
		client.PutFile(path, content)
		test(t, cluster, client)
	})
}

// Client is a library client with helpers that fail the test on any error.
type Client struct {
	*cowstore.Client
	Link *Link
	t    testing.TB
}

// Dial returns a Client that is closed when the test ends.
func (c *Cluster) Dial(t testing.TB, options ...cowstore.Option) *Client {
	link := c.NewLink(User)
	client := c.NewClient(link, options...)
	t.Cleanup(func() { require.NoError(t, client.Close()) })
	return &Client{Client: client, Link: link, t: t}
}

// MustBegin starts a transaction.
func (c *Client) MustBegin() *cowstore.Transaction {
	c.t.Helper()
	transaction, err := c.Begin(c.t.Context())
	require.NoError(c.t, err)
	return transaction
}

// MustUpdate commits the operations of build and returns the entry of the last.
func (c *Client) MustUpdate(build func(*cowstore.Transaction) error) cowstore.FileInfo {
	c.t.Helper()
	result, err := c.Update(c.t.Context(), build)
	require.NoError(c.t, err)
	return result.Files[len(result.Files)-1]
}

// MustOpen opens the current version of path.
func (c *Client) MustOpen(path string) *cowstore.Reader {
	c.t.Helper()
	reader, err := c.Open(c.t.Context(), path)
	require.NoError(c.t, err)
	return reader
}

// PutFile commits content at path, in a new family.
func (c *Client) PutFile(path string, content []byte, options ...cowstore.OperationOption) cowstore.FileInfo {
	c.t.Helper()
	return c.MustUpdate(func(transaction *cowstore.Transaction) error {
		file, err := transaction.Create(c.t.Context(), path, append(options, cowstore.Force())...)
		if err == nil {
			_, err = file.Write(content)
		}
		return err
	})
}

// BeginEdit starts a transaction that writes content at a block of path.
func (c *Client) BeginEdit(
	path string, blockIndex int, content []byte, options ...cowstore.OperationOption,
) (*cowstore.Transaction, *cowstore.File) {
	c.t.Helper()
	transaction := c.MustBegin()
	file, err := transaction.Edit(c.t.Context(), path, options...)
	require.NoError(c.t, err)
	_, err = file.WriteAt(content, int64(blockIndex)*BlockSize)
	require.NoError(c.t, err)
	return transaction, file
}

// CommitEdit is BeginEdit followed by a commit.
func (c *Client) CommitEdit(
	path string, blockIndex int, content []byte, options ...cowstore.OperationOption,
) cowstore.FileInfo {
	c.t.Helper()
	transaction, _ := c.BeginEdit(path, blockIndex, content, options...)
	result, err := transaction.Commit(c.t.Context())
	require.NoError(c.t, err)
	return result.Files[0]
}

// RequireContent checks the current version of path.
func (c *Client) RequireContent(path string, expected ...[]byte) {
	c.t.Helper()
	reader := c.MustOpen(path)
	defer reader.Close()
	var actual bytes.Buffer
	_, err := reader.WriteTo(&actual)
	require.NoError(c.t, err)
	require.True(c.t, bytes.Equal(bytes.Join(expected, nil), actual.Bytes()), "%s has unexpected content", path)
}

// GenerateBlocks returns blockCount blocks of pseudorandom bytes, which depend only on seed.
func GenerateBlocks(seed byte, blockCount int) []byte {
	content := make([]byte, blockCount*BlockSize)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(content)
	return content
}

// StartCommits commits the transactions concurrently. wait returns their errors, in the same order.
func StartCommits(t testing.TB, transactions ...*cowstore.Transaction) (wait func() []error) {
	failures := make([]error, len(transactions))
	var group sync.WaitGroup
	for index, transaction := range transactions {
		group.Go(func() { _, failures[index] = transaction.Commit(t.Context()) })
	}
	return func() []error {
		group.Wait()
		return failures
	}
}
