package virtual

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

func TestTimeoutEndsAWaitAtItsVirtualTime(t *testing.T) {
	world := NewWorld(1)
	process := world.StartProcess("main")
	ctx, cancel := process.WithTimeout(context.Background(), 24*time.Hour)
	defer cancel()
	require.NoError(t, world.Run(process, func() { process.Wait(ctx, nil, sched.NoTimeout) }))
	require.ErrorIs(t, ctx.Err(), context.DeadlineExceeded)
	require.Equal(t, 24*time.Hour, world.Now())
}

func TestPausedProcessRunsNothingAndKilledProcessIsUnwound(t *testing.T) {
	world := NewWorld(1)
	main, worker := world.StartProcess("main"), world.StartProcess("worker")
	var tickTimes []time.Duration
	var exitTime time.Duration
	worker.Go(func() {
		defer func() { exitTime = world.Now() }()
		for {
			worker.Sleep(2 * time.Second)
			tickTimes = append(tickTimes, world.Now())
		}
	})
	world.Schedule(3*time.Second, func() { worker.SetPaused(true) })
	world.Schedule(10*time.Second, func() { worker.SetPaused(false) })
	world.Schedule(11*time.Second, worker.Kill)
	require.NoError(t, world.Run(main, func() { main.Sleep(time.Minute) }))
	require.Equal(t, []time.Duration{2 * time.Second, 10 * time.Second}, tickTimes)
	require.Equal(t, 11*time.Second, exitTime)
}

func TestRunReportsADefectiveTask(t *testing.T) {
	for expected, run := range map[string]func(*Process){
		"panic: injected": func(*Process) { panic("injected") },
		"deadlock":        func(process *Process) { process.Wait(context.Background(), nil, sched.NoTimeout) },
		"livelock": func(process *Process) {
			for {
				process.Sleep(0)
			}
		},
	} {
		world := NewWorld(1)
		process := world.StartProcess("main")
		require.ErrorContains(t, world.Run(process, func() { run(process) }), expected)
	}
}

func TestOneWayPartitionExecutesTheRequestAndLosesTheResponse(t *testing.T) {
	world, executionCount := NewWorld(1), 0
	client, server := world.StartProcess("client"), world.StartProcess("server")
	network := NewNetwork(world, time.Millisecond, func(Exchange) { executionCount++ })
	network.Rules = []*Rule{{LossProbability: 1, Matches: func(packet Packet) bool {
		return packet.Source == server.Name
	}}}
	var mux rpc.Mux
	rpc.Handle(&mux, protocol.Ping, func(context.Context, *protocol.Empty) (*protocol.Empty, error) { return nil, nil })
	network.Listen(server, &mux)
	var err error
	require.NoError(t, world.Run(client, func() {
		_, err = protocol.Ping.Call(context.Background(), network.NewCaller(client, rpc.Peer{}),
			server.Name, &protocol.Empty{})
	}))
	require.ErrorIs(t, err, errcode.NoResponse)
	require.Equal(t, 1, executionCount)
}

func TestOneWayPartitionLosesMessagesInOneDirection(t *testing.T) {
	world := NewWorld(1)
	network := NewNetwork(world, time.Millisecond, func(Exchange) {})
	first, second := world.StartProcess("first"), world.StartProcess("second")
	network.Rules = []*Rule{{LossProbability: 1, Matches: func(packet Packet) bool { return packet.Source == "first" }}}
	var receivers []string
	require.NoError(t, world.Run(first, func() {
		network.SendMessage(first, second, func() { receivers = append(receivers, "second") })
		network.SendMessage(second, first, func() { receivers = append(receivers, "first") })
		first.Sleep(time.Second)
	}))
	require.Equal(t, []string{"first"}, receivers)
}
