package nodecheck

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/auth"
	"github.com/timbrel-animation/cowstore/internal/testutil/testwait"
)

const faultyAddress = "server-2"

// nodeFault is that of the node at faultyAddress.
type nodeFault struct {
	isIsolated, losesPayloads bool
	clockSkew, certificateAge time.Duration
	tokenKey                  auth.LeaseTokenKey
}

// testNode is the scheduler and the caller of one node.
type testNode struct {
	sched.Scheduler
	address string
	fault   *atomic.Pointer[nodeFault]
}

func (n testNode) getFault() nodeFault {
	if n.address != faultyAddress {
		return nodeFault{}
	}
	return *n.fault.Load()
}

func (n testNode) WallTime() time.Time { return time.Now().Add(n.getFault().clockSkew) }

func (n testNode) getCertificate() *tls.Certificate {
	expiry := time.Now().Add(minCertificateValidity + time.Hour - n.getFault().certificateAge)
	return &tls.Certificate{Leaf: &x509.Certificate{NotAfter: expiry}}
}

func (n testNode) Call(
	ctx context.Context, address string, method *rpc.Descriptor, body []byte, _ [][]byte,
) (rpc.Message, error) {
	destination := testNode{n.Scheduler, address, n.fault}
	switch {
	case n.getFault().isIsolated:
		return rpc.Message{}, errcode.Unreachable
	case method == protocol.Ping.Descriptor:
		return rpc.Message{}, nil
	case destination.getFault().losesPayloads:
		<-ctx.Done()
		return rpc.Message{}, errcode.NoResponse
	}
	var mux rpc.Mux
	RegisterHandler(&mux, destination, destination, destination.getCertificate, new(ClientCounters), new(LeaderClock),
		destination.getFault().tokenKey)
	return mux.Dispatch(rpc.WithPeer(ctx, rpc.Peer{Role: rpc.RoleServer}), method.ID, body, nil)
}

func TestAlertNamesTheNodeWithin30SecondsAndEndsWithItsFault(t *testing.T) {
	for alertName, fault := range map[string]nodeFault{
		"node_isolated":        {isIsolated: true},
		"node_link_failed":     {losesPayloads: true},
		"token_key_differs":    {tokenKey: auth.LeaseTokenKey("mistyped")},
		"clock_skew":           {clockSkew: -time.Hour},
		"certificate_expiring": {certificateAge: 2 * time.Hour},
	} {
		t.Run(alertName, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				leader := testNode{sched.System, "leader", new(atomic.Pointer[nodeFault])}
				leader.fault.Store(&fault)
				service := NewService(Options{
					Scheduler: leader, Caller: leader, ListNodes: listTestNodes, SetUnfitReplicas: func([]string) {},
				})
				go service.RunLeader(t.Context())
				alert := waitForAlerts(t, service, 1)[0]
				require.Equal(t, alertName, alert.Name)
				require.Contains(t, alert.Message, `node "name-2"`)
				leader.fault.Store(&nodeFault{})
				waitForAlerts(t, service, 0)
			})
		})
	}
}

func listTestNodes() (nodes []*protocol.NodeStatus) {
	for index := range 8 {
		nodes = append(nodes, &protocol.NodeStatus{
			Name: fmt.Sprint("name-", index), Address: fmt.Sprint("server-", index),
			Role: "block-server", Up: true, Current: true,
		})
	}
	return nodes
}

func waitForAlerts(t *testing.T, service *Service, alertCount int) []*protocol.Alert {
	var status *protocol.ClusterStatus
	testwait.Until(t, 30*time.Second, time.Second, func() bool {
		status = &protocol.ClusterStatus{Nodes: listTestNodes()}
		service.ReportStatus(status)
		return len(status.Alerts) == alertCount
	}, func() any { return status.Alerts })
	return status.Alerts
}

func TestClientReportCountsOnlyIfTheLeaderReachedTheNodeMeanwhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		leader := testNode{sched.System, "leader", new(atomic.Pointer[nodeFault])}
		leader.fault.Store(&nodeFault{})
		service := NewService(Options{Scheduler: leader, Caller: leader})
		service.checkNode(t.Context(), faultyAddress, nil)
		time.Sleep(5 * time.Second)
		for alertCount, duration := range []time.Duration{time.Second, time.Minute} {
			report := &protocol.ReportUnreachableRequest{Address: faultyAddress, Duration: int64(duration)}
			service.RecordUnreachable(t.Context(), report)
			status := &protocol.ClusterStatus{Nodes: listTestNodes()}
			service.ReportStatus(status)
			require.Len(t, status.Alerts, alertCount)
		}
		waitForAlerts(t, service, 0)
	})
}

func TestMethodFaultNeedsRecentConsecutiveInternalErrors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		monitor := installMethodMonitor(new(rpc.Mux), sched.System)
		var result error
		handler := monitor.wrapHandler(protocol.Commit.Descriptor, func(
			context.Context, []byte, []byte,
		) (rpc.Message, error) {
			return rpc.Message{}, result
		})
		describeFaultAfter := func(results ...error) string {
			for _, result = range results {
				_, _ = handler(t.Context(), nil, nil)
			}
			return monitor.describeFault()
		}
		require.Empty(t, describeFaultAfter(errcode.Internal, errcode.Conflict, errcode.Internal))
		require.Contains(t, describeFaultAfter(errcode.Internal), "2 Commit requests")
		time.Sleep(methodFaultTimeout)
		require.Empty(t, describeFaultAfter())
	})
}

func TestOnlySeparateTimeoutsMakeALinkUnstable(t *testing.T) {
	// Each x is a check that times out.
	for checks, expectedCount := range map[string]int{
		"x..xx.x.": 1, ".xxxxxx.": 0, "x..x....": 0, "x.x.x" + strings.Repeat(".", 28): 0,
	} {
		synctest.Test(t, func(t *testing.T) {
			leader := testNode{sched.System, "leader", new(atomic.Pointer[nodeFault])}
			service := NewService(Options{Scheduler: leader, Caller: leader})
			for _, check := range checks {
				leader.fault.Store(&nodeFault{losesPayloads: check == 'x'})
				service.checkNode(t.Context(), faultyAddress, nil)
			}
			status := &protocol.ClusterStatus{Nodes: listTestNodes()}
			service.ReportStatus(status)
			require.Len(t, status.Alerts, expectedCount, checks)
			for _, alert := range status.Alerts {
				require.Equal(t, "node_link_unstable", alert.Name)
			}
		})
	}
}
