// Package bridge serves the client library to a parent process, so that the Python package needs no copy of the
// cluster protocol. docs/internals/formats/bridge.md specifies the messages.
package bridge

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
)

const (
	maxControlMessageSize = 8 << 10
	descriptorSize        = 4
)

type server struct {
	client *cowstore.Client
	// objects maps each handle to an openFile, a *commitRecord, or a Reader, Lock, Transaction or View of the library.
	objects sync.Map
	// lastCommits maps a transaction's ID to the *commitRecord of its last attempt, while that is in objects.
	lastCommits sync.Map
}

// Serve runs one client until ctx ends or the parent closes controlSocket, which it also does by exiting.
func Serve(ctx context.Context, controlSocket *os.File) error {
	control, err := adoptSocket(controlSocket)
	if err != nil {
		return err
	}
	defer control.Close()
	var greeting hello
	if _, err := receiveControlMessage(control, &greeting); err != nil {
		return ignoreDisconnect(err)
	}
	client, err := dialCluster(ctx, greeting)
	if err != nil {
		return ignoreDisconnect(sendResponse(control, nil, err))
	}
	defer client.Close()
	if err := sendResponse(control, nil, nil); err != nil {
		return ignoreDisconnect(err)
	}
	return ignoreDisconnect((&server{client: client}).serveControl(ctx, control))
}

func dialCluster(ctx context.Context, greeting hello) (*cowstore.Client, error) {
	if greeting.ProtocolVersion != protocolVersion {
		return nil, errcode.UnsupportedVersion.Errorf(
			"bridge protocol version %d is not supported; this binary has version %d",
			greeting.ProtocolVersion, protocolVersion)
	}
	config, err := cowstore.LoadConfig(greeting.ConfigPath)
	if err != nil {
		return nil, err
	}
	options := []cowstore.Option{
		cowstore.WithCacheSize(greeting.CacheSize),
		cowstore.WithOutageReporter(func(message string) { fmt.Fprintln(os.Stderr, "cowstore:", message) }),
	}
	if greeting.Timeout != nil {
		options = append(options, cowstore.WithTimeout(*greeting.Timeout))
	}
	return cowstore.Dial(ctx, config, options...)
}

func (s *server) serveControl(ctx context.Context, control *net.UnixConn) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { control.Close() })
	for {
		var message controlMessage
		descriptors, err := receiveControlMessage(control, &message)
		if err != nil {
			return err
		}
		s.releaseObject(message.Release)
		for _, descriptor := range descriptors {
			if err := s.startChannel(ctx, descriptor, message.BufferSize); err != nil {
				return err
			}
		}
	}
}

func (s *server) startChannel(ctx context.Context, descriptor, bufferSize int) error {
	socket, err := adoptSocket(os.NewFile(uintptr(descriptor), "channel"))
	if err != nil {
		return err
	}
	go func() {
		defer socket.Close()
		// On failure, the parent sees the socket close.
		if buffer, err := shareMemory(socket, bufferSize); err == nil {
			s.serveChannel(ctx, socket, buffer)
			_ = unix.Munmap(buffer)
		}
	}()
	return nil
}

// shareMemory creates a memory file, sends its descriptor over socket, and maps it.
func shareMemory(socket *net.UnixConn, size int) ([]byte, error) {
	descriptor, err := unix.MemfdCreate("cowstore", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	defer unix.Close(descriptor)
	if err := unix.Ftruncate(descriptor, int64(size)); err != nil {
		return nil, err
	}
	if _, _, err := socket.WriteMsgUnix([]byte{0}, unix.UnixRights(descriptor), nil); err != nil {
		return nil, err
	}
	return unix.Mmap(descriptor, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
}

// serveChannel executes one request at a time, until the parent closes socket.
func (s *server) serveChannel(ctx context.Context, socket net.Conn, buffer []byte) {
	decoder := json.NewDecoder(socket)
	for {
		var encoded json.RawMessage
		if decoder.Decode(&encoded) != nil {
			return
		}
		call := request{socket: socket, buffer: buffer}
		result, err := s.executeRequest(ctx, encoded, &call)
		if err != nil && ctx.Err() != nil {
			// The shutdown may have caused err. The parent sees the socket close, as after a crash.
			return
		}
		if sendResponse(socket, result, err) != nil {
			// The caller was interrupted, and its release message may have arrived before the object existed.
			// A commit's record is the exception: it exists for this case.
			if !strings.HasPrefix(call.Method, "commit") {
				s.releaseObject(call.NewHandle)
			}
			return
		}
	}
}

func (s *server) releaseObject(released handle) {
	object, _ := s.objects.LoadAndDelete(released)
	switch object := object.(type) {
	case *cowstore.Reader:
		object.Close()
	case *cowstore.View:
		object.Close()
	case *cowstore.Transaction:
		object.Abort()
	case *cowstore.Lock:
		go object.Close()
	case *commitRecord:
		s.lastCommits.CompareAndDelete(object.transaction.ID(), object)
	}
}

// adoptSocket converts file to a connection, and closes it.
func adoptSocket(file *os.File) (*net.UnixConn, error) {
	defer file.Close()
	connection, err := net.FileConn(file)
	if err != nil {
		return nil, err
	}
	socket, ok := connection.(*net.UnixConn)
	if !ok {
		connection.Close()
		return nil, errcode.InvalidArgument.Errorf("%s is not a Unix socket", file.Name())
	}
	return socket, nil
}

// receiveControlMessage decodes one packet into message, and returns the descriptors that it carried.
func receiveControlMessage(control *net.UnixConn, message any) ([]int, error) {
	packet, ancillary := make([]byte, maxControlMessageSize), make([]byte, unix.CmsgSpace(descriptorSize))
	packetSize, ancillarySize, _, _, err := control.ReadMsgUnix(packet, ancillary)
	if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(packet[:packetSize], message); err != nil {
		return nil, fmt.Errorf("decode control message: %w", err)
	}
	rights, err := unix.ParseSocketControlMessage(ancillary[:ancillarySize])
	if err != nil || len(rights) == 0 {
		return nil, err
	}
	return unix.ParseUnixRights(&rights[0])
}

func ignoreDisconnect(err error) error {
	for _, disconnect := range []error{io.EOF, net.ErrClosed, unix.EPIPE, unix.ECONNRESET} {
		if errors.Is(err, disconnect) {
			return nil
		}
	}
	return err
}
