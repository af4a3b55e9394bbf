package state

import (
	"bytes"
	"io"
	"math"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
)

// An increment has the rows in which a state differs from the result of a chain: a snapshot and earlier increments. It
// is a snapshot stream with incrementMagic, in which the checksum of the chain's last stream follows the empty row.
const (
	incrementMagic = "cowstore increment\n"
	// deletedValueLength marks a deleted row, which has no value.
	deletedValueLength = math.MaxUint32
)

// WriteIncrement writes the difference between chain and the state that reader sees. It fails if chain is damaged.
func WriteIncrement(output io.Writer, reader Reader, chain []io.Reader) error {
	earlier, err := openChain(chain)
	if err != nil {
		return err
	}
	writer := newStreamWriter(output, incrementMagic, reader.getView())
	earlierKey, earlierRow, err := earlier.readRow()
	writeDeletionsBefore := func(end []byte) {
		for err == nil && earlierKey != nil && bytes.Compare(earlierKey, end) < 0 {
			if err = writer.writeRow(earlierKey, row{}); err == nil {
				earlierKey, earlierRow, err = earlier.readRow()
			}
		}
	}
	for key, value := range reader.getView().scan(nil, keySpaceEnd) {
		writeDeletionsBefore(key)
		hasEarlierRow := bytes.Equal(key, earlierKey)
		if err == nil && (!hasEarlierRow || !bytes.Equal(value, earlierRow.value)) {
			err = writer.writeRow(key, row{value, true})
		}
		if err == nil && hasEarlierRow {
			earlierKey, earlierRow, err = earlier.readRow()
		}
		if err != nil {
			return err
		}
	}
	if writeDeletionsBefore(keySpaceEnd); err != nil {
		return err
	}
	_, err = writer.finish(earlier.streams[len(chain)-1].checksum)
	return err
}

// readChain passes each row to visit. The rows are trustworthy only if it returns nil.
func readChain(chain []io.Reader, visit func(key, value []byte) error) error {
	cursor, err := openChain(chain)
	for err == nil {
		key, content, readError := cursor.readRow()
		if key == nil {
			return readError
		}
		err = visit(key, content.value)
	}
	return err
}

// chainCursor is the rowCursor of a chain. It omits deleted rows.
type chainCursor struct {
	streams []*streamReader
	merged  rowCursor
}

// openChain merges the increments first, so that a row of the snapshot takes one comparison.
func openChain(chain []io.Reader) (*chainCursor, error) {
	c := &chainCursor{streams: make([]*streamReader, len(chain))}
	for index := len(chain) - 1; index >= 0; index-- {
		stream, err := newStreamReader(chain[index], index > 0)
		if err != nil {
			return nil, err
		}
		if c.streams[index] = stream; c.merged == nil {
			c.merged = stream
		} else {
			c.merged = &mergeCursor{older: mergeInput{cursor: stream}, newer: mergeInput{cursor: c.merged}}
		}
	}
	return c, nil
}

func (c *chainCursor) readRow() (key []byte, content row, err error) {
	for !content.exists {
		if key, content, err = c.merged.readRow(); err != nil {
			return nil, row{}, err
		} else if key == nil {
			return nil, row{}, c.verifyParents()
		}
	}
	return key, content, nil
}

func (c *chainCursor) verifyParents() error {
	for index, increment := range c.streams[1:] {
		if !bytes.Equal(increment.parentChecksum, c.streams[index].checksum) {
			return errcode.Corrupt.Errorf("catalog increment %d follows a backup with checksum=%x, not %x",
				index+1, increment.parentChecksum, c.streams[index].checksum)
		}
	}
	return nil
}

// mergeCursor is the rowCursor of two others. A row of newer hides that of older.
type mergeCursor struct{ older, newer mergeInput }

type mergeInput struct {
	cursor  rowCursor
	key     []byte
	content row
	// isLoaded is true while key and content have not been returned, and at the end.
	isLoaded bool
}

func (i *mergeInput) loadRow() (err error) {
	if !i.isLoaded {
		i.key, i.content, err = i.cursor.readRow()
		i.isLoaded = true
	}
	return err
}

func (c *mergeCursor) readRow() (key []byte, content row, err error) {
	if err := c.older.loadRow(); err != nil {
		return nil, row{}, err
	}
	if err := c.newer.loadRow(); err != nil {
		return nil, row{}, err
	}
	first := &c.newer
	if c.older.key != nil {
		if order := bytes.Compare(c.older.key, c.newer.key); c.newer.key == nil || order < 0 {
			first = &c.older
		} else if order == 0 {
			c.older.isLoaded = false
		}
	}
	first.isLoaded = first.key == nil
	return first.key, first.content, nil
}
