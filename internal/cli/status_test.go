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

func TestStatusSummarizesThirtyRacksOnOneScreen(t *testing.T) {
	status := &protocol.ClusterStatus{Leader: "c0", Nodes: []*protocol.NodeStatus{
		{Role: "catalog", Up: true}, {Role: "catalog"}, {Role: "proxy", Rack: "r09"},
	}}
	for index := range 600 {
		rack := index / 20
		server := &protocol.NodeStatus{
			Name: fmt.Sprint("b", index), Role: "block-server", Rack: fmt.Sprintf("r%02d", rack), UsedBytes: 1,
			Up: rack != 7 && index != 65, InMaintenance: rack == 7,
		}
		if server.Current = server.Up && index != 599; index%100 == 0 {
			server.FailedStoreCount = 2
		}
		status.Nodes = append(status.Nodes, server)
		status.Alerts = append(status.Alerts, &protocol.Alert{Name: fmt.Sprint("kind_", index%8)})
	}
	rows := formatStatus(status)
	require.Less(t, len(rows), 24)
	require.Subset(t, rows, [][]string{
		{"Racks:", "21 of 30 without a problem (r01, r02, r04, r06, r08 and 16 more); `cowstore status --racks` lists all"},
		{"  r07:", "20 servers; down: 20, in maintenance: 20"},
		{"  r03:", "20 servers; down: 1"},
		{"  r29:", "20 servers; not current: 1"},
	})
	require.Equal(t, rackReport{"r05", 20, 20, 20, 0, 2, 20, 0}, newStatusReport(status).Racks[5])
}
