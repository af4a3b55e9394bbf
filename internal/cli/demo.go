package cli

import (
	"errors"
	"os"

	"github.com/spf13/cobra"

	"github.com/timbrel-animation/cowstore/internal/cli/demo"
)

func newDemoCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:   "demo",
		Short: "Publish, kill nodes and reclaim space on a temporary cluster",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			executable, err := os.Executable()
			if err != nil {
				return err
			}
			output := app.stdout
			if app.jsonOutput {
				output = app.stderr
			}
			if err := demo.Run(command.Context(), executable, output); err != nil {
				// The error's class is dropped, because every failure of the demo has exit code 1.
				return errors.New(err.Error())
			}
			return app.printMessage(map[string]bool{"passed": true}, "All checks passed, and the cluster is removed.")
		},
	}
}
