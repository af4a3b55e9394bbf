package provision

import (
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/network/config"
)

func TestAddingReplicasConcurrentlyChangesOnlyTheAddresses(t *testing.T) {
	const addedCount = 8
	directory := t.TempDir()
	authority, err := createTestCluster(t, directory, "127.0.0.1:7400")
	require.NoError(t, err)
	operator, err := authority.IssueClient(rpc.Peer{Name: "operator", Role: rpc.RoleAdmin})
	require.NoError(t, errors.Join(err, config.Save(filepath.Join(directory, AdminFileName), operator)))
	var group sync.WaitGroup
	errs := make([]error, addedCount)
	for index := range errs {
		opened, options := *authority, NodeOptions{Name: fmt.Sprint("n", index), Address: fmt.Sprint("127.0.0.1:", 1+index)}
		group.Go(func() { errs[index] = opened.AddCatalog(options) })
	}
	group.Wait()
	authority, err = Open(directory)
	require.NoError(t, errors.Join(append(errs, err)...))
	require.Len(t, authority.Members, 1+addedCount)
	admin, err := config.LoadClient(filepath.Join(directory, AdminFileName))
	require.NoError(t, err)
	require.Equal(t, "operator", admin.Name)
	require.Len(t, admin.Catalogs, 1+addedCount)
}

func TestInsecureClientKeepsItsCredentialID(t *testing.T) {
	authority, err := createTestCluster(t, t.TempDir(), "127.0.0.1:7400")
	require.NoError(t, err)
	client, err := authority.IssueClient(rpc.Peer{Name: AuthorityFileName, Role: rpc.RoleAdmin, CredentialID: 7})
	require.NoError(t, err)
	require.EqualValues(t, 7, client.CredentialID)
}
