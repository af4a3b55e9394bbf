package protocol

import (
	"cmp"
	"encoding/binary"
	"hash/crc64"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
)

// ResolveIdentity returns the file's identity, which is its inode unless the field is set.
func (x *FileInfo) ResolveIdentity() uint64 { return cmp.Or(x.GetIdentity(), x.GetInode()) }

// GetSourcePath returns the source of a clone or a rename, and otherwise "".
func (x *Operation) GetSourcePath() string {
	return cmp.Or(x.GetClone().GetSourcePath(), x.GetRename().GetSourcePath())
}

// ComputeChecksum returns a hash of every field of the root.
func (x *Root) ComputeChecksum() uint64 {
	encoded := append(make([]byte, 0, 128), x.GetPointer()...)
	for _, number := range [...]uint64{
		x.GetSize(), uint64(x.GetBlockSize()), uint64(x.GetHeight()), uint64(x.GetFanout()), x.GetFamily(),
	} {
		encoded = binary.AppendUvarint(encoded, number)
	}
	return crc64.Checksum(encoded, crc64.MakeTable(crc64.ECMA))
}

// VerifyChecksum requires that a client which has read the root of version with this checksum has read x.
func (x *Root) VerifyChecksum(version, checksum uint64) error {
	if checksum != 0 && checksum != x.ComputeChecksum() {
		return errcode.Corrupt.Errorf(
			"the client read a root of base version %d that differs from the catalog's: open the file again", version)
	}
	return nil
}
