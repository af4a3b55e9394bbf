package cli

import (
	"runtime"

	"github.com/spf13/cobra"

	"github.com/timbrel-animation/cowstore/internal/base/release"
)

func newVersionCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version of this program",
		Args:  cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			version := release.GetVersion()
			return app.printMessage(map[string]string{"version": version, "go_version": runtime.Version()},
				"cowstore %s %s %s/%s", version, runtime.Version(), runtime.GOOS, runtime.GOARCH)
		},
	}
}
