package cli

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/timbrel-animation/cowstore/internal/bridge"
	"github.com/timbrel-animation/cowstore/internal/node"
)

// bridgeMemoryBudget keeps a Python client with many readers under 256 MiB plus the default cache.
const bridgeMemoryBudget = 280 << 20

func newBridgeCommand() *cobra.Command {
	return &cobra.Command{
		Use:    "bridge",
		Short:  "Serve the client library to the Python package, over the Unix socket at stdin",
		Args:   cobra.NoArgs,
		Hidden: true,
		RunE: func(command *cobra.Command, _ []string) error {
			go node.LimitMemory(command.Context(), bridgeMemoryBudget)
			return bridge.Serve(command.Context(), os.Stdin)
		},
	}
}
