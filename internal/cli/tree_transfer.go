package cli

import (
	"fmt"
	"runtime/debug"
	"slices"

	"github.com/spf13/cobra"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/units"
	"github.com/timbrel-animation/cowstore/internal/cli/transfer"
)

// treeMemoryLimit keeps a tree transfer below the client's limit of 256 MiB. The transfer bounds its live buffers, but
// the Go runtime would let the heap grow to twice their size.
const treeMemoryLimit = 192 << 20

// treeFlags are the flags that `put` and `get` share.
type treeFlags struct {
	transfer.TreeOptions
	isRecursive bool
}

func (f *treeFlags) register(command *cobra.Command, recursiveUsage string) {
	registerRecursiveFlag(command, &f.isRecursive, recursiveUsage)
	command.Flags().StringArrayVar(&f.Exclude, "exclude", nil,
		"with -r, leave out names that match this `pattern`, or relative paths if it has a slash (repeatable)")
	command.Flags().BoolVar(&f.IsDryRun, "dry-run", false, "with -r, list what would be copied and change nothing")
}

func (f *treeFlags) validate() error {
	if !f.isRecursive && (f.IsDryRun || len(f.Exclude) > 0) {
		return newUsageError("--exclude and --dry-run require -r")
	}
	return nil
}

func (a *application) transferTree(
	client *cowstore.Client, flags treeFlags, copyTree func(*transfer.Copier) (transfer.Summary, error),
) error {
	debug.SetMemoryLimit(treeMemoryLimit)
	copier, stopProgress := a.startTransfer(client)
	copier.TreeOptions = flags.TreeOptions
	summary, err := copyTree(copier)
	stopProgress()
	if err != nil {
		return err
	}
	for _, localPath := range summary.SpecialFiles {
		fmt.Fprintf(a.stderr, "warning: %q is a socket, FIFO or device, and was not copied\n", localPath)
	}
	for _, failure := range summary.Failures {
		fmt.Fprintf(a.stderr, "%q was not copied: %s\n", failure.LocalPath, escapeText(failure.Error))
	}
	if err := a.printSummary(summary, flags.IsDryRun); err != nil || len(summary.Failures) == 0 {
		return err
	}
	return fmt.Errorf("%d entries were not copied; correct them and run the command again", len(summary.Failures))
}

func (a *application) printSummary(summary transfer.Summary, isDryRun bool) error {
	verb := "copied"
	if isDryRun {
		verb = "would copy"
	}
	slices.Sort(summary.Paths)
	if !a.jsonOutput {
		for _, path := range summary.Paths {
			fmt.Fprintln(a.stdout, escapeText(path))
		}
	}
	return a.printMessage(summary, "%s %d files (%s), skipped %d identical files",
		verb, summary.CopiedFiles, units.FormatSize(summary.CopiedBytes), summary.SkippedFiles)
}
