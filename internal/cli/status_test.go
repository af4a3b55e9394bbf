package cli

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

func TestStatusOfALargeOutageFitsOnOneScreen(t *testing.T) {
	status := &protocol.ClusterStatus{Leader: "c0"}
	addAlert := func(name, message string) {
		status.Alerts = append(status.Alerts, &protocol.Alert{Name: name, Message: message, Remedy: "remedy of " + name})
	}
	for index := range 5 {
		status.Nodes = append(status.Nodes, &protocol.NodeStatus{
			Name: fmt.Sprint("c", index), Role: "catalog", Up: index < 4, Current: index < 3, StateCheck: "unknown",
		})
	}
	for index := range 1200 {
		server := &protocol.NodeStatus{
			Name: fmt.Sprint("b", index), Role: "block-server", Up: index%2 == 0, Current: index%4 == 0,
		}
		if status.Nodes = append(status.Nodes, server); !server.Up {
			addAlert("block_server_down", server.Name+" is down")
		}
	}
	for index := range 8 {
		addAlert(fmt.Sprint("kind_", index), "message")
	}

	rows := formatStatus(status)
	require.Less(t, len(rows), 24)
	require.Subset(t, rows, [][]string{
		{"  state check:", "5 unknown"},
		{"Block servers:", "600 of 1200 up"},
		{"  down:", "b1, b3, b5, b7, b9 and 595 more"},
		{"Alert:", "b1 is down (and 599 more of this kind)"},
		{"  remedy:", "remedy of block_server_down"},
		{"More alerts:", "kind_4, kind_5, kind_6, kind_7; `cowstore status --json` lists all"},
	})
}
