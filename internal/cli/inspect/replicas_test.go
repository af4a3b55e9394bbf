package inspect

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

func TestFormerMemberCountsAsACopy(t *testing.T) {
	route := &protocol.Route{
		Members: []*protocol.Replica{{Store: 1}, {Store: 2}, {Store: 3}}, FormerMembers: []*protocol.Replica{{Store: 4}},
	}
	for emptyStoreCount, expected := range []error{nil, nil, errcode.NotFound} {
		isReadable, err := askRoute(route, true, func(replica *protocol.Replica) error {
			if replica.Store <= uint64(emptyStoreCount) {
				return errcode.NotFound
			}
			return nil
		})
		require.True(t, isReadable)
		require.Equal(t, expected, err)
	}
}

func TestMoveThatEndsBetweenTwoAnswersIsNoDamage(t *testing.T) {
	members, formerMembers := []*protocol.Replica{{Store: 1}, {Store: 2}, {Store: 3}}, []*protocol.Replica{{Store: 4}}
	fetchRoute := func() (*protocol.Route, error) {
		return &protocol.Route{Members: members, FormerMembers: formerMembers}, nil
	}
	_, err := askCurrentRoute(fetchRoute, true, func(replica *protocol.Replica) error {
		if replica.Store == 4 || replica.Store == 3 && formerMembers != nil {
			formerMembers = nil
			return errcode.NotFound
		}
		return nil
	})
	require.NoError(t, err)
}
