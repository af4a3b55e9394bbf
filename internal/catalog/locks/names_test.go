package locks

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/lockrange"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// lockName takes a shared lock on name in the root directory, for lease 1.
func (f *fixture) lockName(name string) error {
	_, err := f.requestSet(&protocol.LockSet{
		Lease: 1, Identity: lockrange.ComputeNameIdentity(1, name), Inode: 1,
		Ranges: []*lockrange.Range{{End: 1, Kind: protocol.LockRange_NAME, Name: name}},
	})
	return err
}

func (f *fixture) gateName(name string) (done func(), refusal, err error) {
	return f.service.GateNames(f.ctx, 2, []*protocol.DirectoryName{{Directory: 1, Name: name}})
}

func TestNameLockWaitsForAdmittedCommit(t *testing.T) {
	f := newFixture(t)
	done, refusal, err := f.gateName("frame")
	require.NoError(t, err)
	require.NoError(t, refusal)
	require.NoError(t, f.lockName("other"))

	unlimited := f.ctx
	limited, cancel := context.WithTimeout(f.ctx, 200*time.Millisecond)
	defer cancel()
	f.ctx = limited
	require.ErrorIs(t, f.lockName("frame"), context.DeadlineExceeded)
	f.ctx = unlimited
	done()
	require.NoError(t, f.lockName("frame"))
}

func TestNewLeaderAwaitsNamesWithoutLogEntries(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.lockName("first"))
	f.log.beforeProposal = func() { t.Error("a shared name lock was logged") }
	require.NoError(t, f.lockName("second"))
	_, refusal, err := f.gateName("")
	require.NoError(t, err)
	require.ErrorIs(t, refusal, errcode.Locked)

	f.log.beforeProposal = nil
	f.changeLeader()
	_, _, err = f.gateName("")
	require.ErrorIs(t, err, errcode.Unavailable)
}
