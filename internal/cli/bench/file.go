package bench

import (
	"context"
	"fmt"
	"io"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/cli/synthetic"
)

// file is a path with its expected content.
type file struct {
	path    string
	content synthetic.Content
}

func putFile(ctx context.Context, client *cowstore.Client, created file, options ...cowstore.OperationOption) error {
	return putStream(ctx, client, created.path, created.content.NewReader(), options...)
}

func putStream(
	ctx context.Context, client *cowstore.Client, path string, content io.Reader, options ...cowstore.OperationOption,
) error {
	_, err := client.Update(ctx, func(transaction *cowstore.Transaction) error {
		output, err := transaction.Create(ctx, path, options...)
		if err == nil {
			_, err = output.ReadFrom(content)
		}
		return err
	})
	return err
}

func applyWrites(output *cowstore.File, writes []synthetic.Write) error {
	for _, write := range writes {
		if err := write.ApplyTo(output); err != nil {
			return err
		}
	}
	return nil
}

func (f file) verifyContent(ctx context.Context, client *cowstore.Client) error {
	reader, err := client.Open(ctx, f.path)
	if err != nil {
		return err
	}
	defer reader.Close()
	return describeRead(reader, f.content.VerifyStream(reader))
}

// verifyBlock reads the block that starts at offset. It has no buffer of its own, which every queued read would hold.
func verifyBlock(
	reader *cowstore.Reader, expected synthetic.Content, offset, blockSize int64,
) (byteCount int64, err error) {
	byteCount, err = reader.WriteRangeTo(expected.NewVerifier(offset), offset, blockSize)
	if length := min(blockSize, reader.Size()-offset); err == nil && byteCount != length {
		err = fmt.Errorf("%w: got %d bytes at offset=%d, expected %d", synthetic.ErrMismatch, byteCount, offset, length)
	}
	return byteCount, describeRead(reader, err)
}

func describeRead(reader *cowstore.Reader, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("read %s at version=%d: %w", reader.Info().Path, reader.Info().Version, err)
}
