//go:build linux

// Command delayed-link connects two new TUN devices as a long link does, for kernels without netem. Each direction
// has a delay, a rate, and a queue of one round trip that drops its tail. It runs until it is killed.
//
// Usage: delayed-link [-round-trip D] [-megabits-per-second N] DEVICE DEVICE
package main

import (
	"flag"
	"log"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const (
	maxPacketSize = 1 << 16
	// maxPacketCount is far above what the delay and the queue hold.
	maxPacketCount = 1 << 18
)

var (
	roundTrip = flag.Duration("round-trip", 80*time.Millisecond, "sum of the two delays")
	rate      = flag.Float64("megabits-per-second", 1000, "rate of each direction")
)

type packet struct {
	content     []byte
	arrivalTime time.Time
}

func main() {
	if flag.Parse(); flag.NArg() != 2 {
		log.Fatal("expected the names of two devices")
	}
	first, second := createDevice(flag.Arg(0)), createDevice(flag.Arg(1))
	go forwardPackets(first, second)
	forwardPackets(second, first)
}

func createDevice(name string) *os.File {
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR, 0)
	var request *unix.Ifreq
	if err == nil {
		request, err = unix.NewIfreq(name)
	}
	if err == nil {
		request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
		err = unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request)
	}
	if err != nil {
		log.Fatalf("create device %q: %v", name, err)
	}
	return os.NewFile(uintptr(descriptor), name)
}

func forwardPackets(input, output *os.File) {
	packets := make(chan packet, maxPacketCount)
	go func() {
		for next := range packets {
			time.Sleep(time.Until(next.arrivalTime))
			_, _ = output.Write(next.content) // A device that is down loses the packet.
		}
	}()
	buffer, idleTime := make([]byte, maxPacketSize), time.Now()
	for {
		length, err := input.Read(buffer)
		if err != nil {
			log.Fatalf("read device %q: %v", input.Name(), err)
		}
		now := time.Now()
		if backlog := max(idleTime.Sub(now), 0); backlog < *roundTrip {
			idleTime = now.Add(backlog + time.Duration(float64(length)*8e3 / *rate))
			packets <- packet{append([]byte(nil), buffer[:length]...), idleTime.Add(*roundTrip / 2)}
		}
	}
}
