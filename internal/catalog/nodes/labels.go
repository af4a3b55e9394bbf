package nodes

import (
	"cmp"
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const maxLabelsSize = 1024

var (
	labelTable       = state.NewTable[protocol.NodeLabels](105)
	setLabelsCommand = state.NewCommand[protocol.SetNodeLabelsCommand, protocol.Empty](103, "SetNodeLabels")
)

// newLabelKey separates the proxies, whose certificates may have the name of another node.
func newLabelKey(name string, isProxy bool) state.Key {
	if isProxy {
		return state.NewKey(1).AppendText(name)
	}
	return state.NewKey(0).AppendText(name)
}

func getLabels(reader state.Reader, node *protocol.NodeStatus) *protocol.NodeLabels {
	return labelTable.Get(reader, newLabelKey(node.Name, node.IsProxy()))
}

func applySetLabels(tx *state.Tx, command *protocol.SetNodeLabelsCommand) (*protocol.Empty, error) {
	labelTable.Put(tx, newLabelKey(command.Name, command.IsProxy), cmp.Or(command.Labels, &protocol.NodeLabels{}))
	return &protocol.Empty{}, nil
}

func (s *Service) setLabels(ctx context.Context, labels *protocol.NodeLabels) (*protocol.Empty, error) {
	if err := limits.Check("size of a node's labels", proto.Size(labels), maxLabelsSize); err != nil {
		return nil, err
	}
	peer := rpc.GetPeer(ctx)
	command := &protocol.SetNodeLabelsCommand{Name: peer.Name, IsProxy: peer.Kind == rpc.KindProxy, Labels: labels}
	isRecorded, err := state.Query(ctx, s.options.Database, func(reader state.Reader) (bool, error) {
		recorded := labelTable.Get(reader, newLabelKey(command.Name, command.IsProxy))
		return proto.Equal(cmp.Or(recorded, &protocol.NodeLabels{}), labels),
			state.GetLevel(reader).Require(feature.Level3, "a node's labels")
	})
	if err != nil || isRecorded {
		return nil, err
	}
	return setLabelsCommand.Propose(ctx, s.options.Database, command)
}

// addRacks completes the nodes other than block servers, whose racks are in the cluster map.
func addRacks(reader state.Reader, nodes []*protocol.NodeStatus) {
	for _, node := range nodes {
		if node.Role != protocol.BlockServerRole {
			node.Rack = getLabels(reader, node).GetRack()
		}
	}
}

// Description is a node with its labels.
type Description struct {
	Name, Role, Address, Rack string
	// MetricsAddress is that of protocol.NodeLabels, or empty if the node has not reported it.
	MetricsAddress string
}

// DescribeNodes works on any replica.
func (s *Service) DescribeNodes(reader state.Reader) (descriptions []Description) {
	for _, node := range s.options.ListNodes(reader) {
		labels := getLabels(reader, node)
		descriptions = append(descriptions, Description{
			node.Name, node.Role, node.Address, cmp.Or(node.Rack, labels.GetRack()), labels.GetMetricsAddress(),
		})
	}
	return descriptions
}
