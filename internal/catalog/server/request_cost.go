package server

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/timbrel-animation/cowstore/internal/base/protocodec"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	// bytesPerCost makes the bound on a queue's cost one on its memory.
	bytesPerCost = 512
	// pageCost is that of a read that returns many rows, whose number is not known before it runs.
	pageCost = 16
)

// The field numbers of protocol.CommitRequest and protocol.Attempt.
const (
	attemptField     protowire.Number = 1
	operationsField  protowire.Number = 3
	treeNodesField   protowire.Number = 20
	transactionField protowire.Number = 1
)

func estimateSizeCost(body []byte) int64 { return 1 + int64(len(body)/bytesPerCost) }

func estimateReadCost(method *rpc.Descriptor, body []byte) int64 {
	switch method {
	case protocol.ListDirectory.Descriptor, protocol.ListHistory.Descriptor, protocol.GetRouteTable.Descriptor,
		protocol.ReadDirectories.Descriptor:
		return pageCost
	}
	return min(estimateSizeCost(body), pageCost)
}

// summarizeCommit reads an encoded protocol.CommitRequest without allocating, so that a waiting commit takes no more
// memory than its encoding. It ignores malformed input, which the handler refuses. loggedCost omits the tree nodes.
func summarizeCommit(body []byte) (cost, loggedCost int64, transaction uint64) {
	var operationCount int64
	loggedSize := len(body)
	for number, value := range protocodec.ScanFields(body) {
		switch number {
		case operationsField:
			operationCount++
		case treeNodesField:
			loggedSize -= len(value)
		case attemptField:
			attempt, _ := protowire.ConsumeBytes(value)
			for number, value := range protocodec.ScanFields(attempt) {
				if number == transactionField {
					transaction, _ = protowire.ConsumeVarint(value)
				}
			}
		}
	}
	return max(operationCount, estimateSizeCost(body)), max(operationCount, estimateSizeCost(body[:loggedSize])),
		transaction
}
