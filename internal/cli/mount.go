package cli

import (
	"context"
	"io"
	"log/slog"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/outage"
	"github.com/timbrel-animation/cowstore/internal/base/units"
	"github.com/timbrel-animation/cowstore/internal/mount"
	"github.com/timbrel-animation/cowstore/internal/node"
	"github.com/timbrel-animation/cowstore/internal/node/asynclog"
)

// mountMemoryBudget keeps a mount with hundreds of writers under 512 MiB.
const mountMemoryBudget = 400 << 20

func newMountCommand(app *application) *cobra.Command {
	var options mount.Options
	var diskCache diskCacheFlags
	var isStartedByHelper bool
	cacheSize := int64(64 << 20)
	command := &cobra.Command{
		Use:   "mount DIRECTORY",
		Short: "Serve the store as a file system, until SIGINT, SIGTERM or SIGHUP",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			options.Directory = arguments[0]
			if options.Snapshot == "" && command.Flags().Changed("snapshot") {
				return newUsageError("--snapshot requires a name")
			}
			if isStartedByHelper {
				// `mount -a` recognizes a mounted line of fstab by its source.
				options.Source, options.NotifyReady = app.configPath, newReadyNotifier()
			}
			if err := diskCache.validateForMount(command, options.Directory); err != nil {
				return err
			}
			traffic, err := app.serveMount(command.Context(), options, cowstore.WithCacheSize(cacheSize), diskCache.getOption())
			if err != nil {
				return err
			}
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
	command.Flags().BoolVar(&options.IsReadOnly, "read-only", false, "refuse every change with EROFS")
	command.Flags().StringVar(&options.Snapshot, "snapshot", "",
		"mount the snapshot `NAME` of --root or of its nearest ancestor, read-only")
	command.Flags().BoolVar(&options.IsShared, "allow-other", false,
		"serve all local users, store owners and groups, and enforce modes")
	command.Flags().BoolVar(&isStartedByHelper, helperFlag, false, "")
	command.Flag(helperFlag).Hidden = true
	diskCache.register(command)
	return command
}

// serveMount returns the mount's traffic once it has ended and its log is written.
func (a *application) serveMount(
	ctx context.Context, options mount.Options, clientOptions ...cowstore.Option,
) (traffic cowstore.Statistics, err error) {
	// Under nohup, the mount outlives its terminal.
	if !signal.Ignored(syscall.SIGHUP) {
		var stop context.CancelFunc
		ctx, stop = signal.NotifyContext(ctx, syscall.SIGHUP)
		defer stop()
	}
	logger, stopLogging := asynclog.NewLogger(a.stderr, func(output io.Writer) slog.Handler {
		return slog.NewTextHandler(output, nil)
	})
	defer stopLogging()
	go node.LimitMemory(ctx, mountMemoryBudget)
	client, err := a.dialClient(ctx,
		append(clientOptions, cowstore.WithLogger(logger), cowstore.WithResumableWrites())...)
	if err != nil {
		return traffic, err
	}
	defer client.Close()
	config, err := a.loadClientConfig()
	if err != nil {
		return traffic, err
	}
	options.Logger, options.ClusterID, options.StudioMountPoint = logger, config.ClusterID, config.MountPoint
	options.Timeout, options.FileTimeout = a.timeout, outage.Timeout
	if a.hasTimeout {
		options.FileTimeout = a.timeout
	}
	err = mount.Serve(ctx, client, options)
	return client.Statistics(), err
}
