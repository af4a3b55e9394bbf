package blocks

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/testutil/memorycluster/blocklayer"
)

// The timeout expires in a try through the proxy in some of the reads, and in a direct one in the others.
func TestTimeoutOfAReadNamesTheFailedServerAndNotTheProxy(t *testing.T) {
	runWithProxy(t, func(t *testing.T, h *harness) {
		for _, server := range h.Servers {
			server.SetFault(blocklayer.Fault{Err: errcode.Unreachable})
		}
		for range 20 {
			time.Sleep(time.Second)
			_, err := h.newClient().readRange(h.root, 0, 1)
			require.ErrorIs(t, err, errcode.Unavailable)
			require.ErrorContains(t, err, "last error: server server-")
		}
	})
}
