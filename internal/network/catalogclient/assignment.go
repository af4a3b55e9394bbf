package catalogclient

import (
	"context"
	"errors"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// UnknownAssignmentError is an errcode.OutcomeUnknown that protocol.ResolveAssignment can settle.
type UnknownAssignmentError struct {
	error
	Call *protocol.AssignmentCall
}

func (e *UnknownAssignmentError) Unwrap() error { return e.error }

// CallAssignment is CallMutation for an administrative request that sets a value. Each try carries the same
// protocol.AssignmentCall, so that the leader can skip a resent request, which could revert a later change.
func CallAssignment[Request, Response any](
	ctx context.Context, client *Client, method rpc.Method[Request, Response], request *Request,
) (*Response, error) {
	start, err := Call(ctx, client, protocol.GetRevision, &protocol.Empty{})
	if errors.Is(err, errcode.PermissionDenied) {
		return CallMutation(ctx, client, method, request) // The refusal of the request itself names method.
	} else if err != nil {
		return nil, err
	}
	call := &protocol.AssignmentCall{StartRevision: start.Revision}
	if feature.Decode(start.FeatureLevel) >= feature.Level3 {
		call.Nonce = client.scheduler.Uint64() | 1
	}
	response, err := CallMutation(ctx, client, method.WithPayload(call.EncodePayload()), request)
	if call.Nonce != 0 && errors.Is(err, errcode.OutcomeUnknown) {
		err = &UnknownAssignmentError{err, call}
	}
	return response, err
}
