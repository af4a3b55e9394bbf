package nodecheck

import (
	"context"
	"crypto/tls"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/buffer"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/auth"
)

// RegisterHandler adds a node's side of the check to mux, which must have its other handlers.
// getCertificate returns nil without TLS.
func RegisterHandler(
	mux *rpc.Mux, scheduler sched.Scheduler, caller rpc.Caller, getCertificate func() *tls.Certificate,
	clients *ClientCounters, leaderClock *LeaderClock, tokenKey auth.LeaseTokenKey,
) {
	methods := installMethodMonitor(mux, scheduler)
	leaderClock.registerHandler(mux, scheduler)
	rpc.HandleWithPayload(mux, protocol.CheckNode, func(
		ctx context.Context, request *protocol.CheckNodeRequest, _ []byte,
	) (*protocol.CheckNodeResponse, *buffer.Buffer, error) {
		clients.recordCheck(scheduler.Now())
		leaderClock.addSample(rpc.GetPeer(ctx).Name, request.LeaderTime, scheduler.Now())
		deadline := time.Duration(clients.faultDeadline.Load())
		response := &protocol.CheckNodeResponse{
			PeerErrors: pingPeers(ctx, scheduler, caller, request.PeerAddresses), WallTime: scheduler.WallTime().Unix(),
			RequestCount: clients.requestCount.Load(), RedirectCount: clients.redirectCount.Load(),
			EssentialCount:         clients.essentialCount.Load(),
			IsUnreachableByClients: deadline != 0 && scheduler.Now() < deadline, MethodFault: methods.describeFault(),
		}
		response.TokenKeyFingerprint = tokenKey.ComputeFingerprint()
		response.RedirectedHosts = clients.hosts.listRedirected()
		if tracker, ok := caller.(interface{ ListSilentAddresses() []string }); ok {
			response.SilentAddresses = tracker.ListSilentAddresses()
		}
		if certificate := getCertificate(); certificate != nil {
			response.CertificateExpiry = certificate.Leaf.NotAfter.Unix()
		}
		payload := buffer.Get(len(padding))
		clear(payload.Bytes)
		return response, payload, nil
	})
}

func pingPeers(
	ctx context.Context, scheduler sched.Scheduler, caller rpc.Caller, addresses []string,
) map[string]string {
	ctx, cancel := scheduler.WithTimeout(ctx, checkTimeout/2)
	defer cancel()
	results, group := make([]error, min(len(addresses), peerCount)), sched.NewGroup(scheduler, 0)
	for index := range results {
		group.Go(func() error {
			_, _, results[index] = protocol.Ping.CallWithPayload(ctx, caller, addresses[index],
				&protocol.Empty{}, [][]byte{padding})
			return nil
		})
	}
	_ = group.Wait() // results has the errors.
	peerErrors := map[string]string{}
	for index, err := range results {
		if err != nil && errcode.Classify(err) != errcode.Overloaded {
			peerErrors[addresses[index]] = err.Error()
		}
	}
	return peerErrors
}
