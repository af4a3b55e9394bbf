package connection

import (
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/transport"
)

const (
	// A node is reported after minUnansweredCount consecutive calls without an answer, over at least reportInterval.
	// A client sends at most one report in that interval.
	minUnansweredCount = 3
	reportInterval     = 5 * time.Second
	reportTimeout      = time.Second
)

// Caller is a transport.Client that reports the nodes which keep not answering it. The catalog leader checks every
// node, but cannot test the links of clients.
type Caller struct {
	*transport.Client
	sendReport func(*protocol.ReportUnreachableRequest)
	limiter    *rate.Limiter
	// silences has a silence for each address whose latest call got no answer.
	silences sync.Map
}

type silence struct {
	startTime time.Time
	callCount int
}

func newCaller(client *transport.Client, sendReport func(*protocol.ReportUnreachableRequest)) *Caller {
	return &Caller{Client: client, sendReport: sendReport, limiter: rate.NewLimiter(rate.Every(reportInterval), 1)}
}

// Call implements rpc.Caller.
func (c *Caller) Call(
	ctx context.Context, address string, method *rpc.Descriptor, body []byte, payload [][]byte,
) (rpc.Message, error) {
	response, err := c.Client.Call(ctx, address, method, body, payload)
	c.recordResult(address, err)
	return response, err
}

func (c *Caller) recordResult(address string, err error) {
	stored, wasSilent := c.silences.Load(address)
	if !rpc.IsUnanswered(err) {
		if wasSilent {
			c.silences.Delete(address)
		}
		return
	}
	current := silence{startTime: time.Now()}
	if wasSilent {
		current = stored.(silence)
	}
	current.callCount++
	c.silences.Store(address, current)
	duration := time.Since(current.startTime)
	if current.callCount >= minUnansweredCount && duration >= reportInterval && c.limiter.Allow() {
		go c.sendReport(&protocol.ReportUnreachableRequest{Address: address, Duration: int64(duration)})
	}
}
