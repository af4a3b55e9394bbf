package cli

import (
	"context"
	"io"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/network/config"
	"github.com/timbrel-animation/cowstore/internal/node"
	"github.com/timbrel-animation/cowstore/internal/node/asynclog"
)

func newBlockServerCommand(app *application) *cobra.Command {
	return newGroupCommand("block-server", "Run a block server",
		newRunCommand(app, config.LoadBlockServer, node.RunBlockServer))
}

func newCatalogRunCommand(app *application) *cobra.Command {
	return newRunCommand(app, config.LoadCatalog, func(ctx context.Context, replica config.Catalog) error {
		state.UseHugePagesForHeap()
		return node.RunCatalog(ctx, replica)
	})
}

func newRunCommand[Config any](
	app *application, load func(string) (Config, error), run func(context.Context, Config) error,
) *cobra.Command {
	var level slog.Level
	command := &cobra.Command{
		Use:   "run --config FILE",
		Short: "Run the node in the foreground until SIGINT or SIGTERM",
		Long: "Run the node in the foreground until SIGINT or SIGTERM. FILE is a node.toml from `cowstore init`.\nThe " +
			"log goes to stderr, as JSON lines with --json.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			path, err := app.getConfigPath()
			if err != nil {
				return err
			}
			configuration, err := load(path)
			if err != nil {
				return err
			}
			logger, stopLogging := app.startLogging(level)
			defer stopLogging()
			slog.SetDefault(logger)
			return run(command.Context(), configuration)
		},
	}
	command.Flags().TextVar(&level, "log-level", slog.LevelInfo, "lowest `LEVEL` to log: debug, info, warn or error")
	return command
}

// startLogging returns a logger that writes to stderr without blocking. stop flushes it.
func (a *application) startLogging(level slog.Level) (_ *slog.Logger, stop func()) {
	return asynclog.NewLogger(a.stderr, func(output io.Writer) slog.Handler {
		if a.jsonOutput {
			return slog.NewJSONHandler(output, &slog.HandlerOptions{Level: level})
		}
		return slog.NewTextHandler(output, &slog.HandlerOptions{Level: level})
	})
}
