package protocol

import (
	"encoding/binary"
	"fmt"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
)

// ResolveAssignment succeeds if the call has taken effect. Otherwise it cancels the call, and returns errcode.Aborted.
var ResolveAssignment = rpc.NewMethod[AssignmentCall, Empty](512, "ResolveAssignment", rpc.RoleAdmin)

const assignmentIDFormat = "%d-%x"

// EncodePayload returns the RPC payload of each try. Without a nonce it has the form that v0.3.0 reads.
func (c *AssignmentCall) EncodePayload() []byte {
	payload := binary.LittleEndian.AppendUint64(nil, c.StartRevision)
	if c.Nonce == 0 {
		return payload
	}
	return binary.LittleEndian.AppendUint64(payload, c.Nonce)
}

// DecodeAssignmentCall returns nil unless payload is a result of EncodePayload.
func DecodeAssignmentCall(payload []byte) *AssignmentCall {
	switch len(payload) {
	case 8:
		return &AssignmentCall{StartRevision: binary.LittleEndian.Uint64(payload)}
	case 16:
		return &AssignmentCall{
			StartRevision: binary.LittleEndian.Uint64(payload), Nonce: binary.LittleEndian.Uint64(payload[8:]),
		}
	}
	return nil
}

// FormatID returns the argument of `cowstore resolve`.
func (c *AssignmentCall) FormatID() string {
	return fmt.Sprintf(assignmentIDFormat, c.StartRevision, c.Nonce)
}

// ParseAssignmentID returns nil unless id is a result of FormatID.
func ParseAssignmentID(id string) *AssignmentCall {
	call := &AssignmentCall{}
	_, err := fmt.Sscanf(id, assignmentIDFormat, &call.StartRevision, &call.Nonce)
	if err != nil || call.FormatID() != id {
		return nil
	}
	return call
}
