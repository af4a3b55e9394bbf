package protocol

import "github.com/timbrel-animation/cowstore/internal/base/rpc"

// These are the most frequent requests for blocks. Their only strings are addresses, which a server compares with
// its own records and never stores.
func init() {
	for _, method := range []*rpc.Descriptor{
		GetBlock.Descriptor, PutBlocks.Descriptor, ProxyGet.Descriptor, ProxyPut.Descriptor, WalkTree.Descriptor,
	} {
		method.UsesGeneratedCodec = true
	}
}
