package cli

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/timbrel-animation/cowstore/internal/bridge"
)

func newBridgeCommand() *cobra.Command {
	return &cobra.Command{
		Use:    "bridge",
		Short:  "Serve the client library to the Python package, over the Unix socket at stdin",
		Args:   cobra.NoArgs,
		Hidden: true,
		RunE:   func(command *cobra.Command, _ []string) error { return bridge.Serve(command.Context(), os.Stdin) },
	}
}
