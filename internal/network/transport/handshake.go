package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/auth"
)

// ProtocolVersion covers the frames and the handshake. Methods and messages change by feature.Level.
const ProtocolVersion = 1

const (
	handshakeTimeout = 10 * time.Second
	maximumHelloSize = 4 << 10
	// helloFlushDelay is how long a pipelined hello waits for a request, whose call may have been cancelled.
	helloFlushDelay = time.Second
)

// sendHello performs the client's side of the handshake. A refusal that retrying cannot change has its own error code;
// every other failure is errcode.Unreachable.
func (s *stream) sendHello(ctx context.Context, options ClientOptions, mayPipeline bool) error {
	defer context.AfterFunc(ctx, s.close)()
	// Without TLS, only the reply shows that the server is not paused.
	isPipelined := s.secure != nil && mayPipeline
	body, err := proto.Marshal(&protocol.Hello{
		ProtocolVersion: ProtocolVersion,
		ClusterId:       options.ClusterID,
		Name:            options.Identity.Name,
		Role:            options.Identity.Role.String(),
		CredentialId:    options.Identity.CredentialID,
		Kind:            string(options.Identity.Kind),
		IsPipelined:     isPipelined,
		Release:         feature.GetLocalProgram().Release,
		SupportedLevel:  feature.SupportedLevel.Encode(),
	})
	var reply response
	if err == nil && isPipelined {
		err = s.pipelineHello(body)
	} else if err == nil {
		reply, err = s.exchangeHello(ctx, body)
	}
	switch {
	case isCredentialError(err):
		return errcode.PermissionDenied.Errorf("TLS %w with %s: %w; check that the credentials in the configuration "+
			"file belong to this cluster and have not expired", rpc.ErrHandshakeRefused, s.socket.RemoteAddr(), err)
	case err != nil:
		return errcode.Unreachable.Errorf("handshake with %s (tls=%t): %s",
			s.socket.RemoteAddr(), s.secure != nil, err.Error())
	case reply.failure != nil:
		return fmt.Errorf("%w: %w", rpc.ErrHandshakeRefused, reply.failure)
	}
	return nil
}

func (s *stream) exchangeHello(ctx context.Context, body []byte) (response, error) {
	if s.secure != nil {
		if err := s.secure.Handshake(); err != nil {
			return response{}, err
		}
	}
	if err := s.sendFrame(ctx, frameHeader{kind: kindHello}, body, nil); err != nil {
		return response{}, err
	}
	_, reply, err := s.readResponse()
	return reply, err
}

// pipelineHello leaves the end of the TLS handshake and the hello in a batch, which the first request completes.
func (s *stream) pipelineHello(body []byte) error {
	s.records.beginBatch(maximumHelloSize)
	s.records.flushesBeforeRead = true
	_, err := s.secure.Write(encodeFrameHead(frameHeader{kind: kindHello}, body, 0))
	s.records.flushesBeforeRead = false
	// A failure reaches the reader too.
	time.AfterFunc(helloFlushDelay, func() { _ = s.records.flushBatch() })
	return err
}

func isCredentialError(err error) bool {
	if _, ok := errors.AsType[*tls.CertificateVerificationError](err); ok {
		return true
	}
	// crypto/tls reports the peer's alerts with this Op.
	alert, ok := errors.AsType[*net.OpError](err)
	return ok && alert.Op == "remote error" || errors.Is(err, errcode.PermissionDenied)
}

// acceptHello performs the server's side of the handshake and returns ctx with the client's identity and program.
func (s *stream) acceptHello(ctx context.Context, server *Server) (context.Context, error) {
	handshakeContext, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	defer context.AfterFunc(handshakeContext, s.close)()
	if err := s.acceptTLS(server.handshakes); err != nil {
		return nil, err
	}
	header, err := readFrameHeader(s.reader)
	if err != nil {
		return nil, err
	}
	if size := header.bodyLength + header.payloadLength; header.kind != kindHello || size > maximumHelloSize {
		return nil, errcode.Corrupt.Errorf("first frame has kind=%d size=%d, expected a hello", header.kind, size)
	}
	message, err := readFrameContent(s.reader, header)
	if err != nil {
		return nil, err
	}
	var hello protocol.Hello
	if err := proto.Unmarshal(message.Body, &hello); err != nil {
		return nil, errcode.Corrupt.Errorf("decode hello: %w", err)
	}
	peer, err := s.identifyPeer(&hello, server.options.ClusterID)
	ctx = rpc.WithConnectionID(ctx, server.connectionCount.Add(1))
	host, _, _ := net.SplitHostPort(s.socket.RemoteAddr().String())
	ctx = feature.WithCaller(rpc.WithPeer(ctx, peer),
		feature.Caller{Program: feature.DecodeProgram(hello.Release, hello.SupportedLevel), Host: host})
	if err == nil {
		err = server.checkCallerLevel(ctx)
	}
	if err == nil && hello.IsPipelined {
		return ctx, nil
	}
	return ctx, errors.Join(err, s.sendResponse(handshakeContext, frameHeader{}, rpc.Message{}, err))
}

func (s *stream) identifyPeer(hello *protocol.Hello, clusterID string) (rpc.Peer, error) {
	if hello.ProtocolVersion != ProtocolVersion {
		return rpc.Peer{}, errcode.UnsupportedVersion.Errorf("the client uses protocol version %d, and the node at %s "+
			"supports version %d: upgrade the older one", hello.ProtocolVersion, s.socket.LocalAddr(), ProtocolVersion)
	}
	if hello.ClusterId != clusterID {
		return rpc.Peer{}, errcode.PermissionDenied.Errorf("the node at %s has cluster_id=%q, and the configuration file "+
			"has cluster_id=%q", s.socket.LocalAddr(), clusterID, hello.ClusterId)
	}
	if s.secure != nil {
		chains := s.secure.ConnectionState().VerifiedChains
		if len(chains) == 0 {
			return rpc.Peer{}, errcode.PermissionDenied.Errorf("the client presented no certificate")
		}
		return auth.DecodeChain(chains[0])
	}
	role, err := rpc.ParseRole(hello.Role)
	return rpc.Peer{Name: hello.Name, Role: role, CredentialID: hello.CredentialId, Kind: rpc.NodeKind(hello.Kind)}, err
}

// isProxy reports whether the certificate of a server that has completed the handshake is a proxy's.
func (s *stream) isProxy() bool {
	if s.secure == nil {
		return false
	}
	certificates := s.secure.ConnectionState().PeerCertificates
	if len(certificates) == 0 {
		return false
	}
	peer, _ := auth.DecodePeer(certificates[0]) // The CA has signed it.
	return peer.IsProxy()
}

// checkCallerLevel refuses a caller that is obsolete, or does not support the node's feature level.
func (s *Server) checkCallerLevel(ctx context.Context) error {
	caller := feature.GetCaller(ctx)
	var reason string
	switch {
	case caller.SupportedLevel >= feature.SupportedLevel:
		return nil
	case caller.IsObsolete():
		reason = "which this release does not serve"
	case s.options.GetLevel != nil && caller.SupportedLevel < s.options.GetLevel():
		reason = fmt.Sprintf("which supports feature level %d, and the cluster is at level %d",
			caller.SupportedLevel, s.options.GetLevel())
	default:
		return nil
	}
	err := errcode.UnsupportedVersion.Errorf("%q at %s runs cowstore %s, %s: upgrade it to %s",
		rpc.GetPeer(ctx).Name, caller.Host, caller.Release, reason, feature.GetLocalProgram().Release)
	s.refusalLog.Do(func() { s.options.Logger.Warn("refused an earlier release", "error", err) })
	return err
}
