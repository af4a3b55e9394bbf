package bench

import (
	"context"
	"io"
	"math/rand/v2"
	"slices"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/cli/synthetic"
)

const (
	agingPatchesPerBlock = 4
	// One commit patches this many bytes of blocks, which at the default block size is what a publish does.
	agingCommitSize = 16 << 20
)

// createAgedFiles is createFiles for files whose every block has been patched several times. A file starts with other
// bytes where the patches will go, so that its final content is still one write, which is cheap to track.
func (r *run) createAgedFiles(ctx context.Context, count int) ([]file, error) {
	files := make([]file, count)
	return files, runForEachIndex(count, func(index int) error {
		files[index] = r.newFile(r.FileSize)
		client, aged := r.clients[index%len(r.clients)], files[index]
		random := rand.New(rand.NewPCG(r.Seed, uint64(index)))
		initial, patches := r.drawAging(random, aged.content[0])
		if err := putStream(ctx, client, aged.path, initial); err != nil {
			return err
		}
		for batch := range slices.Chunk(patches, int(agingCommitSize/r.blockSize)) {
			_, err := client.Update(ctx, func(transaction *cowstore.Transaction) error {
				output, err := transaction.Edit(ctx, aged.path)
				if err != nil {
					return err
				}
				return applyWrites(output, batch)
			})
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// drawAging returns a file's first content, and the patches, in random order, that turn it into final.
func (r *run) drawAging(random *rand.Rand, final synthetic.Write) (initial io.Reader, patches []synthetic.Write) {
	var blocks []io.Reader
	for start := int64(0); start < final.Length; start += r.blockSize {
		content, size := synthetic.Content{final}, min(r.blockSize, final.Length-start)
		for range agingPatchesPerBlock {
			patch := r.drawPatchRange(random, size)
			patch.Offset += start
			content = append(content, patch)
			patch.Seed = final.Seed
			patches = append(patches, patch)
		}
		blocks = append(blocks, io.NewSectionReader(content, start, size))
	}
	random.Shuffle(len(patches), func(i, j int) { patches[i], patches[j] = patches[j], patches[i] })
	return io.MultiReader(blocks...), patches
}
