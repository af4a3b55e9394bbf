package cli

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/cli/transfer"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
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
