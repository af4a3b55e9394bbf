package cli

import (
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/units"
	"github.com/timbrel-animation/cowstore/internal/mount"
)

func newMountCommand(app *application) *cobra.Command {
	var options mount.Options
	cacheSize := int64(64 << 20)
	command := &cobra.Command{
		Use:   "mount DIRECTORY",
		Short: "Serve the store as a file system, until SIGINT or SIGTERM",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			options.Directory, options.Logger = arguments[0], slog.New(slog.NewTextHandler(app.stderr, nil))
			client, err := app.dialClient(command.Context(),
				cowstore.WithCacheSize(cacheSize), cowstore.WithLogger(options.Logger), cowstore.WithResumableWrites())
			if err != nil {
				return err
			}
			defer client.Close()
			if err := mount.Serve(command.Context(), client, options); err != nil {
				return err
			}
			traffic := client.Statistics()
			uploaded, downloaded := int64(traffic.UploadedBytes), int64(traffic.DownloadedBytes)
			return app.printMessage(map[string]int64{"uploaded_bytes": uploaded, "downloaded_bytes": downloaded},
				"unmounted %s: uploaded %s, downloaded %s",
				options.Directory, units.FormatSize(uploaded), units.FormatSize(downloaded))
		},
	}
	command.Flags().StringVar(&options.Root, "root", "/", "the directory `PATH` of the store to mount")
	command.Flags().Var((*sizeFlag)(&cacheSize), "cache-size",
		"`SIZE` of the block cache, in addition to the kernel's page cache")
	command.Flags().StringVar(&options.RecoveryDirectory, "recovery-directory", "/var/tmp",
		"local `DIRECTORY` that keeps a save which the cluster cannot store; if empty, such a save is discarded")
	return command
}
