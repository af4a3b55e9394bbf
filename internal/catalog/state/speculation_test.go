package state

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/timbrel-animation/cowstore/internal/model/feature"
)

// Two machines apply one log, and only the first speculates. The announced command follows in about half of the cases.
func TestSpeculationChangesNoStateOrResult(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	speculating, reference := openMachine(t, vfs.NewMem()), openMachine(t, vfs.NewMem())
	drawCommand := func() []byte {
		command, err := mutateCommand.Encode(&number{Value: random.Uint64()})
		require.NoError(t, err)
		return command
	}
	applyCommands := func(commands ...[]byte) (lastIndex uint64) {
		index, _ := reference.GetApplied()
		require.Equal(t, reference.Apply(index+1, commands, nil), speculating.Apply(index+1, commands, nil))
		return index + uint64(len(commands))
	}
	for range 500 {
		command := drawCommand()
		announcement := append([]byte{announcementID}, command...)
		index := applyCommands(drawCommand(), announcement)
		speculating.Speculate(index, announcement)
		require.Equal(t, describeState(reference), describeState(speculating), "readers see no speculative write")
		switch random.IntN(10) {
		case 0:
			applyCommands(nil)
			speculating.Speculate(index, announcement)
			require.Nil(t, speculating.tx.speculation)
		case 1:
			applyCommands(drawCommand())
		case 2:
			require.NoError(t, speculating.Sync())
		case 3:
			for _, machine := range []*Machine{speculating, reference} {
				machine.Rewrite(index+1, func(*Tx) {})
			}
		case 4:
			_, _, content := reference.OpenSnapshot()
			require.NoError(t, speculating.StageSnapshot(content))
			require.NoError(t, content.Close())
			require.NoError(t, speculating.InstallSnapshot())
		}
		applyCommands(command, drawCommand())
		require.Equal(t, describeState(reference), describeState(speculating))
	}
}

func TestAnnouncedCommandIsExecutedOnce(t *testing.T) {
	machine, executionCount := openMachine(t, vfs.NewMem()), 0
	largeCommand := NewCommand[wrapperspb.BytesValue, number](2, "Large")
	largeCommand.Register(machine, func(tx *Tx, _ *wrapperspb.BytesValue) (*number, error) {
		executionCount++
		tx.RecordEvent(7, 0)
		return &number{Value: tx.Revision()}, nil
	})
	command, err := largeCommand.Encode(&wrapperspb.BytesValue{Value: make([]byte, minAnnouncedSize)})
	require.NoError(t, err)
	largeCommand.AllowSpeculation(machine)
	require.Nil(t, machine.BuildAnnouncement(command), "an earlier release would stop at the entry")
	machine.Rewrite(1, func(tx *Tx) { tx.RaiseLevel(feature.Level3) })
	require.Nil(t, machine.BuildAnnouncement(command[:minAnnouncedSize-1]))

	announcement := machine.BuildAnnouncement(command)
	require.True(t, machine.IsAnnouncement(announcement))
	machine.Apply(2, [][]byte{announcement}, nil)
	machine.Speculate(2, announcement)
	database := NewDatabase(machine, nil)
	event, _ := database.FindEvent(7)
	require.Zero(t, event)
	results := machine.Apply(3, [][]byte{command}, nil)
	require.EqualValues(t, 3, results[0].(result).response.(*number).Value)
	require.Equal(t, 1, executionCount)
	event, _ = database.FindEvent(7)
	require.EqualValues(t, 3, event.Revision)
}
