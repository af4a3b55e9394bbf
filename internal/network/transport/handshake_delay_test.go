package transport

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHandshakeDelayExcludesOneSlowServerAndTheNetwork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var client Client
		client.handshakes.recordHandshake("distant", time.Second, 2*time.Second)
		for range 2 {
			client.handshakes.recordHandshake("slow", 0, 2*time.Second)
			require.Zero(t, client.GetHandshakeDelay())
		}
		client.handshakes.recordHandshake("other", 0, time.Second)
		require.Equal(t, time.Second, client.GetHandshakeDelay())
		time.Sleep(handshakeDelayLifetime)
		require.Zero(t, client.GetHandshakeDelay())
	})
}
