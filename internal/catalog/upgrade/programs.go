package upgrade

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	surveyConcurrency = 256
	surveyTimeout     = 3 * time.Second
	// maxNamedProgramCount bounds the nodes, and also the clients, that a refusal names.
	maxNamedProgramCount = 20
)

// surveyNodes asks each of nodes for its program.
func surveyNodes(
	ctx context.Context, scheduler sched.Scheduler, caller rpc.Caller, nodes []*protocol.NodeStatus,
) []*protocol.ProgramStatus {
	programs := make([]*protocol.ProgramStatus, len(nodes))
	group := sched.NewGroup(scheduler, surveyConcurrency)
	for index, node := range nodes {
		group.Go(func() error {
			ctx, cancel := scheduler.WithTimeout(ctx, surveyTimeout)
			defer cancel()
			// A node that does not answer has no release.
			program, _ := protocol.GetNodeProgram.Call(ctx, caller, node.Address, &protocol.Empty{})
			programs[index] = cmp.Or(program, &protocol.ProgramStatus{})
			programs[index].Name, programs[index].Address = node.Name, node.Address
			return nil
		})
	}
	_ = group.Wait() // No task fails.
	return programs
}

// CheckPrograms returns an errcode.Conflict that names the nodes and clients that are not known to support
// status.SupportedLevel, if there are any.
func CheckPrograms(status *protocol.UpgradeStatus) error {
	reasons := slices.Concat(
		listReasons("nodes", status.Nodes, status.SupportedLevel),
		listReasons("clients", status.Clients, status.SupportedLevel))
	if len(reasons) == 0 {
		return nil
	}
	return errcode.Conflict.Errorf("every node and client must support feature level %d: %s",
		status.SupportedLevel, strings.Join(reasons, "; "))
}

func listReasons(noun string, programs []*protocol.ProgramStatus, level uint32) (reasons []string) {
	for _, program := range programs {
		if program.SupportedLevel < level {
			reasons = append(reasons, FormatReason(program))
		}
	}
	if omittedCount := len(reasons) - maxNamedProgramCount; omittedCount > 0 {
		return append(reasons[:maxNamedProgramCount],
			fmt.Sprintf("`cowstore upgrade status` lists %d more %s", omittedCount, noun))
	}
	return reasons
}

// FormatReason explains why program, which is not known to support the new level, prevents finalizing.
func FormatReason(program *protocol.ProgramStatus) string {
	switch isNode, isKnown := program.Lease == 0, program.Release != ""; {
	case isNode && isKnown:
		return fmt.Sprintf("node %s runs %s", program.Name, program.Release)
	case isNode:
		return fmt.Sprintf("node %s does not answer (start or remove it)", program.Name)
	case isKnown:
		return fmt.Sprintf("client %s at %s (lease %d) runs %s",
			program.Name, program.Address, program.Lease, program.Release)
	default:
		return fmt.Sprintf("client %s has not renewed lease %d under this leader, so its release is unknown",
			program.Name, program.Lease)
	}
}
