package blockio

import (
	"context"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
)

// ComputeSignatures has a server read selection, and returns the checksums of the chunks of each span. It does not wait
// for a server that is down. It requires feature.Level2.
func (c *Client) ComputeSignatures(
	ctx context.Context, selection block.Selection, chunkSize uint32,
) (map[block.Span][]tree.Checksum, error) {
	computation := &download{client: c, selection: selection, isOptional: true}
	response, err := fetchAnswer(ctx, computation, protocol.ComputeSignatures,
		func(selected *protocol.GetBlockRequest) *protocol.ComputeSignaturesRequest {
			return &protocol.ComputeSignaturesRequest{Block: selected, ChunkSize: chunkSize}
		})
	if err != nil {
		return nil, err
	}
	encoded, checksums := response.Signatures, map[block.Span][]tree.Checksum{}
	c.downloadedBytes.Add(uint64(len(encoded)))
	for _, span := range selection.Spans {
		for offset := uint32(0); offset < span.Length; offset += chunkSize {
			if len(encoded) < block.SignatureSize {
				return nil, errcode.Internal.Errorf("a server sent too few signatures of block %s", selection.GetKey().ID)
			}
			checksum := tree.Checksum{Length: min(chunkSize, span.Length-offset)}
			checksum.CRC, checksum.Digest = block.ReadSignature(encoded)
			checksums[span], encoded = append(checksums[span], checksum), encoded[block.SignatureSize:]
		}
	}
	return checksums, nil
}
