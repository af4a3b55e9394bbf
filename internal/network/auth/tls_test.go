package auth

import (
	"crypto/tls"
	"errors"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
)

// runHandshake connects two identities that both trust authority, and returns the server's view.
func runHandshake(t *testing.T, authority, client, server KeyPair) (tls.ConnectionState, error) {
	clientTLS, err := NewClientTLS(authority.Certificate, client)
	require.NoError(t, err)
	serverTLS, err := NewServerTLS(authority.Certificate, server)
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialed, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer dialed.Close()
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()

	clientResult := make(chan error, 1)
	go func() { clientResult <- tls.Client(dialed, clientTLS).Handshake() }()
	connection := tls.Server(accepted, serverTLS)
	err = errors.Join(connection.Handshake(), <-clientResult)
	return connection.ConnectionState(), err
}

func TestHandshakeChecksAuthorityAndRole(t *testing.T) {
	authority, err := NewAuthority("first")
	require.NoError(t, err)
	otherAuthority, err := NewAuthority("second")
	require.NoError(t, err)
	issue := func(issuer KeyPair, role rpc.Role) KeyPair {
		pair, err := IssueCertificate(issuer, rpc.Peer{Name: "mira", Role: role, CredentialID: 7})
		require.NoError(t, err)
		return pair
	}
	user, server := issue(authority, rpc.RoleUser), issue(authority, rpc.RoleServer)

	state, err := runHandshake(t, authority, user, server)
	require.NoError(t, err)
	require.EqualValues(t, tls.VersionTLS13, state.Version)
	require.Equal(t, "SERIALNUMBER=7,CN=mira,OU=user", state.PeerCertificates[0].Subject.String())

	_, err = runHandshake(t, authority, server, server)
	require.NoError(t, err, "servers call each other")
	_, err = runHandshake(t, authority, user, issue(authority, rpc.RoleAdmin))
	require.Error(t, err, "an administrator is not a server")
	_, err = runHandshake(t, authority, issue(otherAuthority, rpc.RoleUser), server)
	require.Error(t, err, "client of another cluster")
	_, err = runHandshake(t, authority, user, issue(otherAuthority, rpc.RoleServer))
	require.Error(t, err, "server of another cluster")
}
