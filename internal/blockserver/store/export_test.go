package store

import "context"

// PutPlain stores b in a record without chunks, as feature level 1 did for a block of any length.
func (s *Store) PutPlain(generation uint64, b Block) error {
	return s.submitWrite(context.Background(), &writeRequest{kind: writePut, blocks: []Block{b}, generation: generation})
}
