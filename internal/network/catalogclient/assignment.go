package catalogclient

import (
	"context"
	"encoding/binary"
	"errors"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// CallAssignment is CallMutation for an administrative request that sets a value, and has no ID. Each try carries the
// revision before the first, so that the leader can skip a resent request, which could revert a later change.
func CallAssignment[Request, Response any](
	ctx context.Context, client *Client, method rpc.Method[Request, Response], request *Request,
) (*Response, error) {
	switch start, err := Call(ctx, client, protocol.GetRevision, &protocol.Empty{}); {
	case err == nil:
		method = method.WithPayload(binary.LittleEndian.AppendUint64(nil, start.Revision))
	case errors.Is(err, errcode.PermissionDenied): // The refusal of the request itself names method.
	default:
		return nil, err
	}
	return CallMutation(ctx, client, method, request)
}
