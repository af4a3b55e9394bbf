package server_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/settings"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
	"github.com/timbrel-animation/cowstore/internal/testutil/memorycluster"
)

// responseDroppingCaller discards the first response of method, and calls afterDrop before the client can resend.
type responseDroppingCaller struct {
	rpc.Caller

	method    *rpc.Descriptor
	afterDrop func()
}

func (c *responseDroppingCaller) Call(
	ctx context.Context, address string, method *rpc.Descriptor, body []byte, payload [][]byte,
) (rpc.Message, error) {
	response, err := c.Caller.Call(ctx, address, method, body, payload)
	if err != nil || method != c.method || c.afterDrop == nil {
		return response, err
	}
	c.afterDrop()
	c.afterDrop = nil
	return rpc.Message{}, errcode.NoResponse
}

func newAdminCaller(cluster *memorycluster.Cluster) rpc.Caller {
	return cluster.NewCaller(rpc.Peer{Name: "admin", Role: rpc.RoleAdmin})
}

// callAssignment loses the first response unless afterDrop is nil.
func callAssignment[Request, Response any](
	t *testing.T, cluster *memorycluster.Cluster, method rpc.Method[Request, Response], request *Request, afterDrop func(),
) *Response {
	caller := &responseDroppingCaller{newAdminCaller(cluster), method.Descriptor, afterDrop}
	client := cluster.NewCatalogClient(caller, time.Hour)
	response, err := catalogclient.CallAssignment(t.Context(), client, method, request)
	require.NoError(t, err)
	return response
}

func TestResentSettingsDoNotRevertLaterOnes(t *testing.T) {
	runCluster(t, nil, func(t *testing.T, cluster *memorycluster.Cluster) {
		setRetention := func(value string, afterDrop func()) time.Duration {
			request := &protocol.SetSettingsRequest{Assignments: []string{"retention=" + value}}
			return settings.Decode(callAssignment(t, cluster, protocol.SetSettings, request, afterDrop)).Retention
		}
		require.Equal(t, 9*time.Hour, setRetention("7h", func() {
			setRetention("9h", nil)
			cluster.RestartTerm()
		}))
		require.Equal(t, 7*time.Hour, setRetention("7h", nil), "a new request that equals an earlier one was skipped")
	})
}

func TestResentAccessChangesDoNotRevertLaterOnes(t *testing.T) {
	runCluster(t, nil, func(t *testing.T, cluster *memorycluster.Cluster) {
		addUser := func(credentialID uint64) {
			_, err := cluster.Leader.Access.AddUser(t.Context(), &protocol.User{Name: "zoe", CredentialId: credentialID})
			require.NoError(t, err)
		}
		setGrant := func(level protocol.Grant_Level, afterDrop func()) {
			request := &protocol.SetGrantRequest{Name: "zoe", Grant: &protocol.Grant{Path: "/show", Level: level}}
			callAssignment(t, cluster, protocol.SetGrant, request, afterDrop)
		}
		addUser(1001)
		callAssignment(t, cluster, protocol.RevokeUser, &protocol.RevokeUserRequest{Name: "zoe"}, func() { addUser(1002) })
		setGrant(protocol.Grant_WRITE, func() { setGrant(protocol.Grant_NONE, nil) })

		client := cluster.NewCatalogClient(newAdminCaller(cluster), time.Hour)
		list, err := catalogclient.Call(t.Context(), client, protocol.ListUsers, &protocol.Empty{})
		require.NoError(t, err)
		user := list.Users[len(list.Users)-1]
		require.EqualValues(t, 1002, user.CredentialId)
		require.Empty(t, user.Grants)
	})
}

func TestUnansweredAssignmentIsResolved(t *testing.T) {
	runCluster(t, nil, func(t *testing.T, cluster *memorycluster.Cluster) {
		ctx, cancel := context.WithCancel(t.Context())
		caller := &responseDroppingCaller{newAdminCaller(cluster), protocol.SetSettings.Descriptor, cancel}
		client := cluster.NewCatalogClient(caller, time.Hour)
		request := &protocol.SetSettingsRequest{Assignments: []string{"retention=7h"}}
		_, err := catalogclient.CallAssignment(ctx, client, protocol.SetSettings, request)
		require.ErrorIs(t, err, errcode.OutcomeUnknown)
		var unknown *catalogclient.UnknownAssignmentError
		require.ErrorAs(t, err, &unknown)
		call := protocol.ParseAssignmentID(unknown.Call.FormatID())
		_, err = catalogclient.Call(t.Context(), client, protocol.ResolveAssignment, call)
		require.NoError(t, err)

		call.Nonce++
		_, err = catalogclient.Call(t.Context(), client, protocol.ResolveAssignment, call)
		require.ErrorIs(t, err, errcode.Aborted)
		_, err = catalogclient.Call(t.Context(), client, protocol.SetSettings.WithPayload(call.EncodePayload()), request)
		require.ErrorIs(t, err, errcode.Aborted, "a delayed try")
	})
}
