package cli_test

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
)

func TestCommandsOfSeveralUsers(t *testing.T) {
	t.Parallel()
	cluster := startSingleCatalogCluster(t)
	client, configPath := cluster.Dial(t), filepath.Join(t.TempDir(), "mira.toml")
	cluster.MustRun(t, "user", "add", "mira", "--output", configPath)

	t.Run("grant and quota follow symlinks", func(t *testing.T) {
		putContent(t, cluster, "/shows/v2/contracts/fees", []byte("secret"))
		_, err := client.Update(t.Context(), func(transaction *cowstore.Transaction) error {
			return transaction.Symlink("v2", "/shows/latest")
		})
		require.NoError(t, err)
		cluster.MustRun(t, "grant", "mira", "write", "/shows")
		cluster.MustRun(t, "grant", "mira", "none", "/shows/latest/contracts")
		cluster.MustFail(t, exitRefused, "get", "/shows/latest/contracts/fees", "-", "--config", configPath)
		cluster.MustRun(t, "quota", "set", "/shows/latest/cache", "1")
		cluster.MustFail(t, exitRefused, "put", writeLocalFile(t, []byte("large")), "/shows/latest/cache/file")
		cluster.MustRun(t, "quota", "set", "/shows/latest/cache", "none")
		putContent(t, cluster, "/shows/latest/cache/file", []byte("large"))
	})
	t.Run("resolve as another user settles nothing", func(t *testing.T) {
		transaction, err := client.Begin(t.Context())
		require.NoError(t, err)
		defer transaction.Abort()
		cluster.MustFail(t, exitOutcomeUnknown, "resolve", fmt.Sprint(transaction.ID()), "--config", configPath)
	})
}
