// Package surveyclient spreads walks of trees over the block servers, any of which can do one.
package surveyclient

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	// callTimeout allows for reading the largest files on busy disks. A server that stops is noticed within seconds.
	callTimeout = 7 * 24 * time.Hour
	maxTryCount = 4
)

// Pool hands each call to the server with the fewest running ones. It is safe for concurrent use.
type Pool struct {
	scheduler sched.Scheduler
	caller    rpc.Caller
	// clusterSize counts the block servers that are up, also those outside the pool.
	clusterSize int

	mutex   sync.Mutex
	servers []*server
}

type server struct {
	address string
	// failureCount counts the failures since the last success.
	runningCount, failureCount int
}

// NewPool returns a pool of up to maxServerCount random block servers of nodes that are up.
func NewPool(scheduler sched.Scheduler, caller rpc.Caller, nodes []*protocol.NodeStatus, maxServerCount int) *Pool {
	pool := &Pool{scheduler: scheduler, caller: caller}
	for _, index := range rand.New(scheduler).Perm(len(nodes)) {
		if node := nodes[index]; node.Role == protocol.BlockServerRole && node.Up {
			pool.servers = append(pool.servers, &server{address: node.Address})
		}
	}
	pool.clusterSize, pool.servers = len(pool.servers), pool.servers[:min(len(pool.servers), maxServerCount)]
	return pool
}

// CountServers returns at least 1, so that it can limit a sched.Group.
func (p *Pool) CountServers() int { return max(len(p.servers), 1) }

func (p *Pool) acquireServer() *server {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	chosen := slices.MinFunc(p.servers, func(a, b *server) int {
		return a.runningCount - b.runningCount + maxTryCount*(a.failureCount-b.failureCount)
	})
	chosen.runningCount++
	return chosen
}

func (p *Pool) releaseServer(chosen *server, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if chosen.runningCount--; err != nil {
		chosen.failureCount++
	} else {
		chosen.failureCount = 0
	}
}

// Call calls an idempotent method, and after a failure tries other servers.
func Call[Request, Response any](
	ctx context.Context, pool *Pool, method rpc.Method[Request, Response], request *Request,
) (response *Response, err error) {
	if len(pool.servers) == 0 {
		return nil, errcode.Unavailable.Errorf("no block server is up")
	}
	for range maxTryCount {
		chosen := pool.acquireServer()
		callContext, cancel := protocol.WithLivenessCheck(ctx, pool.scheduler, pool.caller, chosen.address, callTimeout)
		response, err = method.Call(callContext, pool.caller, chosen.address, request)
		if err != nil && callContext.Err() != nil && ctx.Err() == nil {
			err = errcode.Unavailable.Errorf("the block server at %s has stopped answering", chosen.address)
		}
		cancel()
		if pool.releaseServer(chosen, err); err == nil || ctx.Err() != nil {
			break
		}
	}
	return response, err
}
