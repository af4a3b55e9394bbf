package cli

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/cli/transfer"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
	"github.com/timbrel-animation/cowstore/internal/network/connection"
	"github.com/timbrel-animation/cowstore/internal/testutil/clienttest"
)

func TestUnansweredAdministrativeChangeHasAnUnknownOutcome(t *testing.T) {
	clienttest.RunWithFile(t, "/a", nil, func(t *testing.T, cluster *clienttest.Cluster, client *clienttest.Client) {
		client.Link.SetInterceptor(protocol.EndLease.Descriptor, clienttest.DropRequest)
		client.Link.SetInterceptor(protocol.AddUser.Descriptor, clienttest.DropRequest)
		opened := &connection.Connection{Catalog: cluster.NewCatalogClient(client.Link, time.Second)}
		require.ErrorIs(t, new(application).endLease(t.Context(), opened, []string{"1"}), errcode.OutcomeUnknown)
		require.ErrorIs(t, addUser(t.Context(), opened, &protocol.User{Name: "mira"}, ""), errcode.OutcomeUnknown)
	})
}

func TestUnknownOutcomeOfOneBatchIsNotThatOfTheTree(t *testing.T) {
	err := errors.Join(transfer.ErrPartialUpload, &cowstore.OutcomeUnknownError{})
	require.Equal(t, exitFailure, classifyFailure(t.Context(), newPutCommand(new(application)), err).exitCode)
}

// failingCatalog loses its quorum once it has changed a server's state.
type failingCatalog struct{ err error }

func (c *failingCatalog) Call(
	_ context.Context, _ string, method *rpc.Descriptor, _ []byte, _ [][]byte,
) (rpc.Message, error) {
	err := c.err
	if method == protocol.SetServerState.Descriptor {
		c.err = errcode.NoQuorum
	}
	return rpc.Message{}, err
}

func TestOutageAfterAChangeIsNoRefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		app, catalog := new(application), catalogclient.New(sched.System, new(failingCatalog), []string{"a"}, time.Second)
		for _, expected := range []int{exitFailure, exitRefused} {
			err := app.setServerState(t.Context(), &connection.Connection{Catalog: catalog},
				&protocol.SetServerStateRequest{Name: "b1", State: protocol.ServerState_SERVER_STATE_REMOVED}, true)
			require.Error(t, err)
			require.Equal(t, expected, classifyFailure(t.Context(), newServerRemoveCommand(app), err).exitCode)
		}
	})
}
