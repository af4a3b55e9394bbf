package state

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"runtime"
	"runtime/debug"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
)

// At feature level 2, a row that is not empty begins with the CRC32C of its key and the remainder of its value. Unlike
// Pebble's checksums, it also covers the row's time in caches, memtables, compactions and snapshots. It is encoded as
// the protobuf field 2047, which no message has, so rows with and without it decode alike.
const (
	checksumTag        = "\xfd\x7f"
	checksumHeaderSize = len(checksumTag) + crc32.Size
)

// damagedRowError is the panic of a read that has found a checksum mismatch.
type damagedRowError struct{ tablePrefix byte }

func (e damagedRowError) Error() string {
	return fmt.Sprintf("a row of catalog table %d on this replica does not match its checksum", e.tablePrefix)
}

func computeRowChecksum(key Key, message []byte) uint32 {
	return block.ExtendCRC(block.ComputeCRC(key), message)
}

// encodeRow returns the stored form of message. It reuses the memory of buffer.
func encodeRow(buffer []byte, level feature.Level, key Key, message any) []byte {
	if level < feature.Level2 {
		return appendMessage(buffer[:0], message)
	}
	value := appendMessage(append(buffer[:0], make([]byte, checksumHeaderSize)...), message)
	encoded := value[checksumHeaderSize:]
	if len(encoded) == 0 {
		return value[:0]
	}
	binary.LittleEndian.PutUint32(value[copy(value, checksumTag):], computeRowChecksum(key, encoded))
	return value
}

// verifyRow returns the message in value, and whether value matches its checksum or has none.
func verifyRow(key Key, value []byte) (encoded []byte, ok bool) {
	if len(value) < checksumHeaderSize || string(value[:len(checksumTag)]) != checksumTag {
		return value, true
	}
	encoded = value[checksumHeaderSize:]
	return encoded, binary.LittleEndian.Uint32(value[len(checksumTag):]) == computeRowChecksum(key, encoded)
}

// catchDamage runs read. If that finds a damaged row, it reports the row on Damage and returns an error of class code.
func (m *Machine) catchDamage(code errcode.Code, read func() error) (err error) {
	defer func() {
		switch failure := recover().(type) {
		case nil:
		case damagedRowError:
			m.damage.Notify()
			err = code.Errorf("%w", failure)
		default:
			panic(failure)
		}
	}()
	return read()
}

// applyChecked runs a command's apply function. A command that reads a damaged row fails on this replica alone, so it
// suspends the machine's reads and results.
func (m *Machine) applyChecked(apply func() error) (err error) {
	defer func() {
		failure := recover()
		cause, isDefect := failure.(runtime.Error)
		if isDefect && m.isAppliedElsewhere != nil && (m.IsSuspended() || m.isAppliedElsewhere(m.tx.revision)) {
			m.isSuspended.Store(true)
			m.damage.Notify()
			err = errcode.OutcomeUnknown.Errorf("apply log entry index=%d: %w", m.tx.revision, cause)
			m.dbOptions.Logger.Errorf("%v\n%s", err, debug.Stack())
		} else if failure != nil {
			panic(failure)
		}
	}()
	err = m.catchDamage(errcode.OutcomeUnknown, apply)
	if _, isDamaged := errors.AsType[damagedRowError](err); isDamaged {
		m.isSuspended.Store(true)
		m.damage.Notify() // A Resume may have answered the first notification already.
	}
	return err
}

func (m *Machine) checkSuspension(code errcode.Code) error {
	if m.isSuspended.Load() {
		return code.Errorf("this catalog replica has stopped at a damaged row")
	}
	return nil
}

// SetPanicCheck makes a runtime error in a command count as a damaged row if isAppliedElsewhere, which may block,
// reports that another replica has applied that entry. It precedes the first Apply.
func (m *Machine) SetPanicCheck(isAppliedElsewhere func(index uint64) bool) {
	m.isAppliedElsewhere = isAppliedElsewhere
}

// IsSuspended reports whether a command has failed at a damaged row since the last Resume.
func (m *Machine) IsSuspended() bool { return m.isSuspended.Load() }

// Damage is notified when a damaged row has been found.
func (m *Machine) Damage() sched.Signal { return m.damage }

// Resume ends the suspension after a damaged row, for a replica that has no other one to differ from.
func (m *Machine) Resume() { m.isSuspended.Store(false) }
