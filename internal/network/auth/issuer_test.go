package auth

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
)

func TestIssuerSignsIdentitiesAndNoOtherIssuer(t *testing.T) {
	current, err := NewAuthority("test")
	require.NoError(t, err)
	earlier, err := createKeyPair(&x509.Certificate{
		Subject: pkix.Name{CommonName: "earlier"}, NotAfter: time.Now().Add(year), KeyUsage: x509.KeyUsageCertSign,
		BasicConstraintsValid: true, IsCA: true, MaxPathLenZero: true,
	}, nil)
	require.NoError(t, err)
	require.Equal(t, []bool{false, true}, []bool{current.PredatesIssuers(), earlier.PredatesIssuers()})
	requireKeyPair := func(created KeyPair, err error) KeyPair {
		require.NoError(t, err)
		return created
	}
	for _, authority := range []KeyPair{current, earlier} {
		issuer := requireKeyPair(NewIssuer(authority, "c1"))
		server := requireKeyPair(IssueCertificate(issuer, rpc.Peer{Name: "b1", Role: rpc.RoleServer}))
		identifyClient := func(client KeyPair) (rpc.Peer, error) {
			state, err := runHandshake(t, authority, client, server)
			if err != nil {
				return rpc.Peer{}, err
			}
			return DecodeChain(state.VerifiedChains[0])
		}

		expected := rpc.Peer{Name: "mira", CredentialID: 7}
		actual, err := identifyClient(requireKeyPair(IssueCertificate(authority, expected)))
		require.NoError(t, err)
		require.Equal(t, expected, actual)

		delegated := requireKeyPair(IssueCertificate(issuer, expected))
		require.NoError(t, delegated.Verify(authority.Certificate))
		expected.Delegation, err = delegated.GetDelegation()
		require.NoError(t, err)
		require.Equal(t, rpc.ComputeReplicaID("c1"), expected.Delegation.Issuer)
		actual, err = identifyClient(delegated)
		require.NoError(t, err)
		require.Equal(t, expected, actual)

		_, err = identifyClient(issuer)
		require.ErrorContains(t, err, issuerUnit)
		nested := requireKeyPair(IssueCertificate(requireKeyPair(NewIssuer(issuer, "c2")), expected))
		nested.Certificate += issuer.Certificate
		_, err = identifyClient(nested)
		require.ErrorContains(t, err, "too many intermediates")
	}
}
