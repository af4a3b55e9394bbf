package cli

import (
	"context"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/units"
	"github.com/timbrel-animation/cowstore/internal/cli/transfer"
)

// noTruncation is patchOptions.size without --truncate.
const noTruncation = -1

type patchOptions struct {
	preconditionFlags
	writes      []patchWrite
	size        int64
	destination string
	merge       bool
}

// patchWrite is one --write flag.
type patchWrite struct {
	offset int64
	local  string
}

func newPatchCommand(app *application) *cobra.Command {
	var options patchOptions
	command := &cobra.Command{
		Use:   "patch PATH",
		Short: "Change parts of a file in one commit",
		Long: `Change parts of a file in one commit: first the writes, in order, then the truncation. A gap reads as zeros.
The commit is a conflict if the file has changed since its base, which is the current version or --if-version.
With --to, PATH stays as it is, and --if-version names the current version of PATH or of the destination.`,
		Example: "  cowstore patch /show/a.usd --write 64KiB=layer.bin --to /show/b.usd",
		Args:    cobra.ExactArgs(1),
		PreRunE: func(command *cobra.Command, _ []string) error {
			if options.destination == "" && (options.force || command.Flags().Changed("to")) {
				return newUsageError("--to needs a PATH, and --force needs --to")
			}
			return checkFileDestination(options.destination)
		},
		RunE: app.withClient(func(ctx context.Context, client *cowstore.Client, arguments []string) error {
			return app.commitFile(ctx, client, func(transaction *cowstore.Transaction) error {
				file, err := options.openFile(ctx, client, transaction, arguments[0])
				if err != nil {
					return err
				}
				return app.applyPatch(ctx, client, file, options)
			})
		}),
	}
	options.register(command)
	flags := command.Flags()
	flags.Func("write", "write a local file, or stdin (-), at a byte offset: `OFFSET=LOCAL` (repeatable)",
		options.parseWrite)
	flags.Var((*sizeFlag)(&options.size), "truncate", "shorten or extend the file to this size")
	options.size = noTruncation
	flags.StringVar(&options.destination, "to", "", "commit the result to this `PATH`")
	flags.BoolVar(&options.merge, "merge", false, "also commit if others have changed only other blocks since the base")
	command.MarkFlagsOneRequired("write", "truncate", "to")
	command.MarkFlagsMutuallyExclusive("merge", "to")
	return command
}

func (o *patchOptions) parseWrite(text string) error {
	offsetText, local, _ := strings.Cut(text, "=")
	if local == "" {
		return newUsageError("expected OFFSET=LOCAL")
	}
	for _, earlier := range o.writes {
		if local == streamArgument && earlier.local == streamArgument {
			return newUsageError("only one --write can read stdin")
		}
	}
	offset, err := units.ParseSize(offsetText)
	o.writes = append(o.writes, patchWrite{offset, local})
	return err
}

// openFile returns the file to write to, with the base and the precondition that the flags select.
func (o *patchOptions) openFile(
	ctx context.Context, client *cowstore.Client, transaction *cowstore.Transaction, source string,
) (*cowstore.File, error) {
	if o.merge {
		return transaction.Edit(ctx, source, cowstore.IfVersion(o.ifVersion), cowstore.Merge())
	}
	if o.destination == "" {
		return transaction.Edit(ctx, source, cowstore.IfVersion(o.ifVersion))
	}
	destination, err := client.EvalSymlinks(ctx, o.destination, false)
	if err != nil {
		return nil, err
	}
	base, err := client.Open(ctx, source)
	if err != nil {
		return nil, err
	}
	defer base.Close()
	precondition := o.buildOption()
	// Versions are unique in the cluster, so --if-version identifies the file that it refers to. A stale version of
	// either file is not the destination's current one, and is therefore a conflict.
	if o.ifVersion == base.Info().Version && destination != base.Info().Path {
		precondition = cowstore.IfAbsent()
	}
	return transaction.CloneReader(base, destination, precondition)
}

func (a *application) applyPatch(
	ctx context.Context, client *cowstore.Client, file *cowstore.File, options patchOptions,
) error {
	copier, stopProgress := a.startTransfer(client)
	defer stopProgress()
	for _, write := range options.writes {
		if err := a.applyWrite(ctx, copier, file, write); err != nil {
			return err
		}
	}
	if options.size == noTruncation {
		return nil
	}
	return file.Truncate(options.size)
}

func (a *application) applyWrite(
	ctx context.Context, copier *transfer.Copier, file *cowstore.File, write patchWrite,
) (err error) {
	var source io.ReadCloser
	if write.local == streamArgument || isSpecialFile(write.local) {
		source = a.openInput(ctx, write.local)
	} else if source, err = os.Open(write.local); err != nil {
		return err
	}
	defer source.Close()
	_, err = copier.WriteStream(file, write.offset, source)
	return err
}
