package connection

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
	"github.com/timbrel-animation/cowstore/internal/network/transport"
)

const (
	// A client reports at most one node in each reportInterval.
	reportInterval = 5 * time.Second
	reportTimeout  = 2 * time.Second
	// minSilence is the interval at which the leader checks a block server.
	minSilence = 8 * time.Second
)

// Caller is a transport.Client that finds the nodes which do not answer it. The catalog leader checks every node, but
// cannot test the links of clients.
type Caller struct {
	*transport.Client
	silences silenceTable
}

// Call implements rpc.Caller.
func (c *Caller) Call(
	ctx context.Context, address string, method *rpc.Descriptor, body []byte, payload [][]byte,
) (rpc.Message, error) {
	if method == protocol.Watch.Descriptor {
		// A long poll is silent by design.
		return c.Client.Call(ctx, address, method, body, payload)
	}
	silenceStart := c.silences.recordCall(address)
	response, err := c.Client.Call(ctx, address, method, body, payload)
	if !rpc.IsUnanswered(err) {
		silenceStart.Store(0)
	}
	return response, err
}

// silenceTable maps each address to the scheduler time of the first call since its last answer, or to 0.
type silenceTable struct{ startTimes sync.Map }

func (t *silenceTable) recordCall(address string) *atomic.Int64 {
	stored, isKnown := t.startTimes.Load(address)
	if !isKnown {
		stored, _ = t.startTimes.LoadOrStore(address, new(atomic.Int64))
	}
	startTime := stored.(*atomic.Int64)
	startTime.CompareAndSwap(0, int64(sched.System.Now()))
	return startTime
}

// ListSilentAddresses returns a sample of the addresses that have not answered for a second.
func (c *Caller) ListSilentAddresses() (addresses []string) {
	const maxCount = 256
	for address, stored := range c.silences.startTimes.Range {
		startTime := time.Duration(stored.(*atomic.Int64).Load())
		if startTime != 0 && sched.System.Now()-startTime >= time.Second && len(addresses) < maxCount {
			addresses = append(addresses, address.(string))
		}
	}
	return addresses
}

// takeSilentAddress removes and returns an address that has not answered for minSilence, or returns "".
func (t *silenceTable) takeSilentAddress() (address string, startTime time.Duration) {
	for address, stored := range t.startTimes.Range {
		startTime = time.Duration(stored.(*atomic.Int64).Load())
		if startTime != 0 && sched.System.Now()-startTime >= minSilence {
			t.startTimes.Delete(address)
			return address.(string), startTime
		}
	}
	return "", 0
}

// reportSilentNodes runs until ctx ends.
func (c *Caller) reportSilentNodes(ctx context.Context, catalog *catalogclient.Client) {
	for sched.Sleep(ctx, sched.System, reportInterval) == nil {
		c.reportSilentNode(ctx, catalog)
	}
}

// reportSilentNode first pings the node, because the calls may merely have been canceled.
func (c *Caller) reportSilentNode(ctx context.Context, catalog *catalogclient.Client) {
	address, startTime := c.silences.takeSilentAddress()
	switch {
	case address == "":
	case !c.answersPing(ctx, address):
		ctx, cancel := context.WithTimeout(ctx, reportTimeout)
		defer cancel()
		// A lasting fault is reported again.
		_, _ = catalogclient.Call(ctx, catalog, protocol.ReportUnreachable,
			&protocol.ReportUnreachableRequest{Address: address, Duration: int64(sched.System.Now() - startTime)})
	default:
		// After a restart, each client would reconnect to every server. The next call records a lasting fault again.
		c.silences.startTimes.Clear()
	}
}

func (c *Caller) answersPing(ctx context.Context, address string) bool {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	_, err := protocol.Ping.Call(ctx, c.Client, address, &protocol.Empty{})
	return !rpc.IsUnanswered(err)
}
