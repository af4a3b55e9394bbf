// Package cli implements the cowstore command. Each command or group of commands has its own file.
package cli

import (
	"cmp"
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/timbrel-animation/cowstore/internal/base/release"
)

// fileSection is the heading and the group ID of the commands whose arguments are paths.
const fileSection = "File commands:"

// Run executes one command line and returns its exit code.
func Run(arguments []string) int {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, interruptSignals...)
	ctx, stop := signal.NotifyContext(context.Background(), interruptSignals...)
	defer stop()
	if len(signals) > 0 {
		stop()
	}
	// The first signal cancels the command, and a second one ends the process.
	context.AfterFunc(ctx, func() {
		stop()
		signal.Stop(signals)
	})
	// A closed output pipe must not end the process before it has released its lease.
	signal.Ignore(syscall.SIGPIPE)

	app := &application{stdin: os.Stdin, stdout: os.Stdout, stderr: os.Stderr, timeout: defaultTimeout, signals: signals}
	root := newRootCommand(app)
	if isMountHelperCall(arguments) {
		root = newMountHelperCommand(app)
	}
	root.SetArgs(arguments)
	isCommandLineValid := false
	root.PersistentPreRunE = func(command *cobra.Command, _ []string) error {
		app.hasTimeout = command.Flags().Changed("timeout")
		if app.timeout <= 0 {
			return newUsageError("--timeout must be positive")
		}
		err := cmp.Or(command.ValidateRequiredFlags(), command.ValidateFlagGroups())
		isCommandLineValid = err == nil
		return err
	}
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return exitSuccess
	}
	if !isCommandLineValid {
		err = newUsageError("%w", err)
	}
	return app.reportError(ctx, command, err)
}

func newRootCommand(app *application) *cobra.Command {
	root := newGroupCommand("cowstore", "A replicated copy-on-write store for large files")
	root.Version = release.GetVersion()
	root.SilenceErrors, root.SilenceUsage = true, true
	flags := root.PersistentFlags()
	flags.StringVar(&app.configPath, "config", "", "configuration `FILE` (default $"+configVariable+")")
	flags.BoolVar(&app.jsonOutput, "json", false, "print one JSON value")
	flags.Var((*durationFlag)(&app.timeout), "timeout",
		"limit for each request with its retries; unless it is given, transfers and open files wait for 15m")

	addCommandSection(root, fileSection,
		newPutCommand(app),
		newGetCommand(app),
		newCloneCommand(app),
		newPatchCommand(app),
		newStatCommand(app),
		newListCommand(app),
		newMkdirCommand(app),
		newMoveCommand(app),
		newRemoveCommand(app),
		newHistoryCommand(app),
		newLogCommand(app),
		newRestoreCommand(app),
		newSnapshotCommand(app),
		newPurgeCommand(app),
		newDiffCommand(app),
		newUsageCommand(app),
		newResolveCommand(app),
		newMountCommand(app),
		newWarmCommand(app),
		newMirrorCommand(app),
	)
	addCommandSection(root, "Cluster commands:",
		newDemoCommand(app),
		newDevCommand(app),
		newInitCommand(app),
		newBlockServerCommand(app),
		newProxyCommand(app),
		newStatusCommand(app),
		newSpaceCommand(app),
		newTopCommand(app),
		newVerifyCommand(app),
		newGCCommand(app),
		newConfigCommand(app),
		newUserCommand(app),
		newGrantCommand(app),
		newQuotaCommand(app),
		newLockCommand(app),
		newLeaseCommand(app),
		newAuditCommand(app),
		newRenewCertificateCommand(app),
		newServerCommand(app),
		newStoreCommand(app),
		newRepairCommand(app),
		newCatalogCommand(app),
		newUpgradeCommand(app),
		newBenchCommand(app),
	)
	root.AddCommand(newVersionCommand(app), newBridgeCommand())
	app.registerPathCompletions(root)
	return root
}

// addCommandSection adds commands under one heading of the help text.
func addCommandSection(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, command := range commands {
		command.GroupID = title
		root.AddCommand(command)
	}
}

// newGroupCommand returns a command that only holds subcommands. A missing or unknown one is a usage error.
func newGroupCommand(use, short string, subcommands ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{
		Use:   use,
		Short: short,
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			command.PrintErrln(command.UsageString())
			return newUsageError("a command is required")
		},
	}
	group.AddCommand(subcommands...)
	return group
}
