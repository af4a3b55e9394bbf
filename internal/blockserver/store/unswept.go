package store

import (
	"errors"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/index"
	"github.com/timbrel-animation/cowstore/internal/model/block"
)

// SumUnsweptBytes returns the stored bytes of each transaction that no sweep has seen closed. It reads every row.
func (s *Store) SumUnsweptBytes() (map[block.TransactionID]int64, error) {
	sums := map[block.TransactionID]int64{}
	addRows := func(replica Replica, cursor *index.Cursor) {
		for cursor.Seek(block.Key{}); cursor.IsValid; cursor.Next() {
			if !replica.SweepState.Covers(cursor.Key) {
				sums[cursor.Key.Transaction] += int64(cursor.Row.Pointer.Length)
			}
		}
	}
	for _, replica := range s.ListReplicas() {
		err := s.runOperation(func() error { return s.readSnapshot(replica.Partition, addRows) })
		if err != nil && !errors.Is(err, errcode.NotFound) {
			return nil, err
		}
	}
	return sums, nil
}
