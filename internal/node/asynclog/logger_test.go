package asynclog

import (
	"encoding/json"
	"io"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBlockedOutputDropsAndCountsRecords(t *testing.T) {
	reader, blockedOutput := io.Pipe()
	logger, stop := NewLogger(blockedOutput, func(output io.Writer) slog.Handler {
		return slog.NewJSONHandler(output, nil)
	})
	defer stop()
	const loggedCount = 2 * queueLength
	for range loggedCount {
		logger.Info("event")
	}

	decoder := json.NewDecoder(reader)
	writtenCount, droppedCount := 0, 0
	for writtenCount+droppedCount < loggedCount {
		var record struct {
			RecordCount int `json:"record_count"`
		}
		require.NoError(t, decoder.Decode(&record))
		if droppedCount += record.RecordCount; record.RecordCount == 0 {
			writtenCount++
		}
	}
	require.Equal(t, loggedCount, writtenCount+droppedCount)
	require.GreaterOrEqual(t, writtenCount, queueLength)
	require.Positive(t, droppedCount)
}
