package checker

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/cli/synthetic"
	"github.com/timbrel-animation/cowstore/test/faults/history"
)

// Two writers append to one base, and the catalog moves the second append by shift bytes.
func TestMovedAppendMustFollowTheConcurrentOne(t *testing.T) {
	const baseSize = 256
	first := synthetic.Write{Seed: 6, Offset: baseSize, Length: 10}
	second := synthetic.Write{Seed: 7, Offset: baseSize, Length: 20}
	generateText := func(write synthetic.Write) string {
		content := make([]byte, write.Length)
		write.Fill(content, write.Offset)
		return string(content)
	}
	a, b := generateText(first), generateText(second)
	for name, testCase := range map[string]struct {
		tail    string
		shift   int64
		version history.Version
		isValid bool
	}{
		"in one version":     {a + b, 10, 8, true},
		"in two versions":    {a + b, 10, 9, true},
		"lost":               {a, 10, 8, false},
		"duplicated":         {a + b + b, 10, 8, false},
		"swapped":            {b + a, 10, 8, false},
		"overlapping":        {b, 0, 9, false},
		"after a gap":        {a + "\x00" + b, 11, 9, false},
		"after a truncation": {"", -5, 9, false},
	} {
		moved := second
		moved.Offset, moved.Shift = baseSize+testCase.shift, testCase.shift
		events := newValidEvents()
		events["first"] = newCommit(100, 115, newChange(fileB, history.ModeMerge, 4, 8, first))
		events["second"] = newCommit(100, 118, newChange(fileB, history.ModeMerge, 4, testCase.version, moved))
		events["second"].Changes[0].AllowsGrowth = true
		events["remove"].Changes[1].Version = testCase.version
		if testCase.shift < 0 {
			events["first"].Changes[0].Writes = nil
			events["first"].Changes[0].TruncatedSize = moved.Offset
		} else {
			events["read"] = &history.Event{
				Kind: history.KindRead, Start: 800, End: 801, File: fileB, Version: testCase.version, BlockIndex: 4,
				Size: int64(len(testCase.tail)), Checksum: history.ComputeChecksum([]byte(testCase.tail)),
			}
		}
		require.Equal(t, testCase.isValid, len(checkEvents(events).Violations) == 0, name)
	}
}
