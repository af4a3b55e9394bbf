package catalogclient

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

func TestOnlyTheLeadersLackOfAMethodIsAnAnswer(t *testing.T) {
	for roleError, expected := range map[error]error{nil: errcode.UnsupportedVersion, errcode.NoQuorum: nil} {
		_, err := sendCommit(t, func(_ context.Context, address string, method *rpc.Descriptor) error {
			switch {
			case address != "a":
				return nil
			case method == protocol.Commit.Descriptor:
				return errcode.UnsupportedVersion
			}
			return roleError
		})
		require.ErrorIs(t, err, expected)
	}
}

func TestAddressOfAnotherKindOfNodeIsSkipped(t *testing.T) {
	_, err := sendCommit(t, func(_ context.Context, address string, _ *rpc.Descriptor) error {
		return map[string]error{"a": errcode.UnsupportedVersion}[address]
	})
	require.NoError(t, err)
	_, err = sendCommit(t, func(context.Context, string, *rpc.Descriptor) error { return errcode.UnsupportedVersion })
	require.ErrorIs(t, err, errcode.UnsupportedVersion)
}
