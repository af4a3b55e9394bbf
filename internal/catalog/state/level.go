package state

import (
	"context"

	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

var (
	featureLevel      = NewCounter(170)
	raiseLevelCommand = NewCommand[protocol.FeatureLevel, protocol.Empty](170, "RaiseLevel")
)

// GetLevel returns the cluster's feature level. A command whose effect differs between levels selects it by this value.
func GetLevel(reader Reader) feature.Level {
	if tx, ok := reader.(*Tx); ok {
		return tx.level
	}
	return readLevel(reader)
}

func readLevel(reader Reader) feature.Level { return feature.Decode(uint32(featureLevel.Get(reader))) }

// SimulateCommand runs apply on a snapshot of this replica as if the cluster were at level, and discards its writes.
// Its revision is the snapshot's. It fails as ReadLocal does.
func (d *Database) SimulateCommand(level feature.Level, apply func(*Tx) error) error {
	return d.ReadLocal(func(reader Reader) error {
		snapshot := reader.getView()
		snapshot.private = newWriteBuffer(0, 0)
		return apply(&Tx{
			view: snapshot, revision: snapshot.Revision(), level: level, output: snapshot.private,
			references: map[byte]referenceCounts{},
		})
	})
}

// RaiseLevel sets the cluster's feature level, unless it is higher already.
func (d *Database) RaiseLevel(ctx context.Context, level feature.Level) error {
	_, err := raiseLevelCommand.Propose(ctx, d, &protocol.FeatureLevel{Level: level.Encode()})
	return err
}

// EncodeNoOp returns a command that is not empty and has no effect: it raises the level to feature.Level1.
func EncodeNoOp() []byte { return []byte{raiseLevelCommand.id} }

func applyRaiseLevel(tx *Tx, request *protocol.FeatureLevel) (*protocol.Empty, error) {
	tx.RaiseLevel(feature.Decode(request.Level))
	return &protocol.Empty{}, nil
}

// RaiseLevel sets the feature level of the following commands, unless it is higher already.
func (t *Tx) RaiseLevel(level feature.Level) {
	if level > t.level {
		featureLevel.Set(t, uint64(level))
	}
}

// GetLocalLevel returns the feature level that this replica has applied, which is at most the cluster's.
func (d *Database) GetLocalLevel() (level feature.Level) {
	if d.hasSupportedLevel.Load() {
		return feature.SupportedLevel
	}
	_ = d.ReadLocal(func(reader Reader) error {
		level = GetLevel(reader)
		return nil
	})
	if level == feature.SupportedLevel {
		d.hasSupportedLevel.Store(true)
	}
	return level
}

// RequireLevel returns the error of feature.Level.Require for the cluster's current level.
func (d *Database) RequireLevel(ctx context.Context, required feature.Level, subject string) error {
	if d.GetLocalLevel() >= required {
		return nil
	}
	return d.Read(ctx, func(reader Reader) error { return GetLevel(reader).Require(required, subject) })
}
