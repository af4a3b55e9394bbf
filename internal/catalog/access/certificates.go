package access

import (
	"bytes"
	"context"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/auth"
)

// maxCertificateCount bounds the certificates of one identity that outlast their issuer, because anyone may renew.
const maxCertificateCount = 16

var (
	// issuedCertificates has the newest digests last.
	issuedCertificates = state.NewTable[protocol.IssuedCertificates](242) // issuer, credential ID, principal

	recordCertificateCommand = state.NewCommand[protocol.IssuedCertificates, protocol.Empty](242, "RecordCertificate")
)

// issueCertificate returns no certificate of an issuer before it is recorded.
func (s *Service) issueCertificate(ctx context.Context, peer rpc.Peer) (*protocol.KeyPair, error) {
	if s.authority == (auth.KeyPair{}) {
		return &protocol.KeyPair{}, nil
	}
	issued, err := auth.IssueCertificate(s.authority, peer)
	if err != nil {
		return nil, err
	}
	level := s.database.GetLocalLevel()
	delegation, err := issued.GetDelegation()
	if err == nil && delegation.Issuer != 0 {
		err = s.database.Read(ctx, func(reader state.Reader) error {
			level = state.GetLevel(reader)
			return level.Require(feature.Level3, "a catalog replica without ca_key")
		})
		if err == nil {
			_, err = recordCertificateCommand.Propose(ctx, s.database, &protocol.IssuedCertificates{
				Issuer: uint32(delegation.Issuer), CredentialId: peer.CredentialID, Principal: peer.GetPrincipal(),
				Digests: [][]byte{delegation.Digest[:]},
			})
		}
	}
	return &protocol.KeyPair{Certificate: issued.Certificate, Key: issued.Key, FeatureLevel: level.Encode()}, err
}

func applyRecordCertificate(tx *state.Tx, added *protocol.IssuedCertificates) (*protocol.Empty, error) {
	key := state.NewKey(uint64(added.Issuer), added.CredentialId).AppendText(added.Principal)
	digests := slices.Concat(issuedCertificates.Get(tx, key).GetDigests(), added.Digests)
	issuedCertificates.Put(tx, key, &protocol.IssuedCertificates{
		Digests: digests[max(0, len(digests)-maxCertificateCount):],
	})
	return &protocol.Empty{}, nil
}

// ListCertificateDigests returns, sorted, the recorded digests of issuers.
func ListCertificateDigests(reader state.Reader, issuers []uint32) (digests [][]byte) {
	for _, issuer := range issuers {
		for _, row := range issuedCertificates.ScanPrefix(reader, state.NewKey(uint64(issuer))) {
			digests = append(digests, row.Digests...)
		}
	}
	slices.SortFunc(digests, bytes.Compare)
	return digests
}
