package sched

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPollEndsOnSuccessErrorOrTimeout(t *testing.T) {
	for name, test := range map[string]struct {
		isDone                    bool
		checkError, expectedError error
		expectedDuration          time.Duration
	}{
		"success": {isDone: true, expectedDuration: 2 * time.Second},
		"error":   {checkError: io.EOF, expectedError: io.EOF, expectedDuration: 2 * time.Second},
		"timeout": {expectedError: context.DeadlineExceeded, expectedDuration: time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				startTime, callCount := time.Now(), 0
				err := Poll(ctx, System, time.Second, func() (bool, error) {
					if callCount++; callCount < 3 {
						return false, nil
					}
					return test.isDone, test.checkError
				})
				require.Equal(t, test.expectedError, err)
				require.Equal(t, test.expectedDuration, time.Since(startTime))
			})
		})
	}
}
