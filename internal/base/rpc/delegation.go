package rpc

import "hash/crc32"

// ReplicaID is a hash of a catalog replica's name, and is never 0.
type ReplicaID uint32

// ComputeReplicaID is part of the stored format.
func ComputeReplicaID(name string) ReplicaID {
	return ReplicaID(max(crc32.ChecksumIEEE([]byte(name)), 1))
}

// DelegationDigestSize is the length of Delegation.Digest.
const DelegationDigestSize = 12

// Delegation identifies a certificate that a catalog replica has signed. It is zero for one that the CA has.
type Delegation struct {
	Issuer ReplicaID
	// Digest is a prefix of the certificate's SHA-256.
	Digest [DelegationDigestSize]byte
}
