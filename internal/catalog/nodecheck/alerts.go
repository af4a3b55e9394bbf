package nodecheck

import (
	"bytes"
	"fmt"
	"math/bits"
	"slices"
	"strings"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/units"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	maxClockSkew           = time.Minute
	minCertificateValidity = 30 * 24 * time.Hour
)

// ReportStatus appends alerts about the nodes that status lists as up.
func (s *Service) ReportStatus(status *protocol.ClusterStatus) {
	peers, fingerprint := s.listPeerAddresses(status.Nodes), s.options.TokenKey.ComputeFingerprint()
	for _, node := range status.Nodes {
		if !node.Up {
			continue
		}
		latest, subject := s.getResult(node.Address), fmt.Sprintf("node %q at %s", node.Name, node.Address)
		for _, alert := range []*protocol.Alert{
			latest.buildNetworkAlert(subject, status.Leader, peers),
			latest.buildMethodAlert(subject),
			latest.buildTokenKeyAlert(subject, status.Leader, fingerprint),
			latest.buildClientAlert(subject, s.options.Scheduler.Now()),
			latest.buildClockAlert(subject, status.Leader),
			latest.buildCertificateAlert(subject, s.options.Scheduler.WallTime()),
		} {
			if alert != nil {
				status.Alerts = append(status.Alerts, alert)
			}
		}
	}
	status.Alerts = append(status.Alerts, s.listPeerLinkAlerts(status.Nodes)...)
}

func (r result) buildNetworkAlert(subject, leader string, peers []string) *protocol.Alert {
	if r.failureCount < minFailureCount && r.response.GetIsUnreachableByClients() {
		return &protocol.Alert{
			Name: "node_link_failed", Message: subject + " resigned as the leader, because clients did not reach it",
			Remedy: "check the routes and firewalls between it and the clients",
		}
	}
	if r.failureCount < minFailureCount {
		return r.buildIntermittentAlert(subject, leader)
	}
	if r.err != nil {
		return &protocol.Alert{
			Name: "node_link_failed", Critical: true,
			Message: fmt.Sprintf("%s does not answer requests of %d bytes from %s: %v", subject, len(padding), leader, r.err),
			Remedy:  "check the MTU, packet loss and firewalls between them, and their clocks and certificates",
		}
	}
	// A peer that has stopped since the nodes were listed does not count.
	failed := slices.DeleteFunc(slices.Clone(peers), func(peer string) bool { return r.response.PeerErrors[peer] == "" })
	if len(failed) < minPeerErrorCount {
		return nil
	}
	return &protocol.Alert{
		Name: "node_isolated", Critical: true,
		Message: fmt.Sprintf("%s cannot call the block servers at %s: %s",
			subject, strings.Join(failed, ", "), r.response.PeerErrors[failed[0]]),
		Remedy: "check the routes and firewalls between them",
	}
}

// buildIntermittentAlert names a node that answers between its failures, and so never counts as faulty.
func (r result) buildIntermittentAlert(subject, leader string) *protocol.Alert {
	timeoutCount := bits.OnesCount32(r.timeoutHistory)
	if timeoutCount < minFailureCount {
		return nil
	}
	return &protocol.Alert{
		Name: "node_link_unstable",
		Message: fmt.Sprintf("%s has stopped answering %s %d times in its last 32 checks",
			subject, leader, timeoutCount),
		Remedy: "check its load, and the packet loss and delay between them",
	}
}

func (r result) buildMethodAlert(subject string) *protocol.Alert {
	if r.response.GetMethodFault() == "" {
		return nil
	}
	return &protocol.Alert{
		Name: "node_requests_failed", Critical: true, Message: subject + " has failed " + r.response.MethodFault,
		Remedy: "read its log, and restart or stop it",
	}
}

func (r result) buildTokenKeyAlert(subject, leader string, expected []byte) *protocol.Alert {
	if actual := r.response.GetTokenKeyFingerprint(); len(actual) == 0 || bytes.Equal(actual, expected) {
		return nil
	}
	return &protocol.Alert{
		Name: "token_key_differs", Critical: true,
		Message: fmt.Sprintf("the token_key of %s differs from that of %s, which makes uploads fail", subject, leader),
		Remedy:  "correct the node.toml whose token_key differs from that of the other nodes, and restart that node",
	}
}

func (r result) buildClockAlert(subject, leader string) *protocol.Alert {
	if r.clockSkew.Abs() <= maxClockSkew {
		return nil
	}
	return &protocol.Alert{
		Name: "clock_skew",
		Message: fmt.Sprintf("the clock of %s differs from that of %s by %s",
			subject, leader, units.FormatDuration(r.clockSkew.Abs())),
		Remedy: "synchronize their clocks: a wrong one makes TLS handshakes fail",
	}
}

func (r result) buildCertificateAlert(subject string, now time.Time) *protocol.Alert {
	expiry := time.Unix(r.response.GetCertificateExpiry(), 0)
	if expiry.Unix() == 0 || expiry.Sub(now) >= minCertificateValidity {
		return nil
	}
	return &protocol.Alert{
		Name:    "certificate_expiring",
		Message: fmt.Sprintf("the certificate of %s expires at %s", subject, expiry.UTC().Format(time.RFC3339)),
		Remedy:  "run `cowstore renew-certificate --config` with its node.toml",
		// Established connections outlast the expiry, and new clients are refused.
		Critical: now.After(expiry),
	}
}
