package cli

import (
	"cmp"
	"context"
	"io"
	"math"
	"os"

	"github.com/spf13/cobra"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/cli/inspect"
	"github.com/timbrel-animation/cowstore/internal/cli/transfer"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

type getOptions struct {
	treeFlags
	version          cowstore.Version
	selection        cowstore.Range
	zeroesLostBlocks bool
}

func newGetCommand(app *application) *cobra.Command {
	var options getOptions
	var past pastFlags
	command := &cobra.Command{
		Use:   "get PATH LOCAL",
		Short: "Download a file or a directory, or write a file to stdout (-)",
		Long: `Download a file or a directory, or write a file to stdout (-).
A file appears under its final name only once it is complete. Blocks that are already in LOCAL, or that a killed
download left, are not downloaded again.
With -r, LOCAL is the copy itself, and running the command again skips identical files.`,
		Example: "  cowstore get /show/shot/scene.usd scene.usd\n  cowstore get /show/shot/scene.usd - --length 4KiB",
		Args:    cobra.ExactArgs(2),
		RunE: app.withSource(&past, func(ctx context.Context, tree source, arguments []string) error {
			path, local := arguments[0], arguments[1]
			_, isDescriptor := findDescriptor(local)
			if isDescriptor && isSameFile(local, "/proc/self/fd/1") {
				local = streamArgument
			}
			switch err := options.validate(); {
			case err != nil:
				return err
			case local == "":
				return newUsageError("LOCAL is empty")
			case local == streamArgument && (options.isRecursive || app.jsonOutput):
				return newUsageError("stdout (-) cannot be the destination with -r or --json")
			case isDescriptor && options.isRecursive:
				return newUsageError("the file descriptor %q cannot be the destination with -r", local)
			case !options.isRecursive:
				return app.getFile(ctx, tree, path, local, options)
			}
			return app.transferTree(tree.client, options.treeFlags, func(copier *transfer.Copier) (transfer.Summary, error) {
				copier.Source = tree.Tree
				return copier.GetTree(ctx, path, local)
			})
		}),
	}
	options.register(command, "download a directory tree")
	command.Flags().Var((*versionFlag)(&options.version), "version", "read this version instead of the current one")
	command.Flags().Var((*sizeFlag)(&options.selection.Offset), "offset", "start at this byte")
	command.Flags().Var((*sizeFlag)(&options.selection.Length), "length",
		"read at most this many bytes (default: to the end)")
	options.selection.Length = math.MaxInt64
	command.Flags().BoolVar(&options.zeroesLostBlocks, "zero-lost-blocks", false,
		"write zeros for the bytes of which no running server has a copy, name them, and exit 1 if there are any")
	for _, name := range []string{"version", "offset", "length", "zero-lost-blocks"} {
		command.MarkFlagsMutuallyExclusive("recursive", name)
	}
	past.register(command, "version")
	command.MarkFlagsMutuallyExclusive("at", "zero-lost-blocks")
	return command
}

func (a *application) getFile(ctx context.Context, tree source, path, local string, options getOptions) error {
	reader, err := tree.openVersion(ctx, path, options.version)
	if err != nil {
		return err
	}
	defer reader.Close()
	var damage *protocol.VersionDamage
	if options.zeroesLostBlocks {
		if damage, err = a.findLostRanges(ctx, tree, reader.Info()); err != nil {
			return err
		}
	}
	copier, stopProgress := a.startTransfer(tree.client)
	copier.LostRanges = inspect.DecodeRanges(damage.GetRanges())
	zeroedError := newZeroedError(path, transfer.IntersectRanges(copier.LostRanges, options.selection),
		damage.GetHasSilentHolder())
	download := func(output io.Writer) error { return copier.GetStream(reader, options.selection, output) }
	switch _, isDescriptor := findDescriptor(local); {
	case local == streamArgument:
		defer stopProgress()
		err = writeOutput(ctx, download, func(content io.Reader) error { return copyStream(a.stdout, content) })
		return cmp.Or(err, zeroedError)
	case isDescriptor || isSpecialFile(local):
		err = writeOutput(ctx, download, func(content io.Reader) error { return writeSpecialFile(local, content) })
	default:
		err = copier.GetFile(reader, options.selection, local)
	}
	stopProgress()
	if err != nil {
		return err
	}
	return cmp.Or(a.printFile(reader.Info()), zeroedError)
}

func writeSpecialFile(local string, content io.Reader) (err error) {
	var output *os.File
	if descriptor, isDescriptor := findDescriptor(local); isDescriptor {
		output, err = duplicateInheritedDescriptor(descriptor, local)
	} else {
		output, err = os.OpenFile(local, os.O_WRONLY, 0)
	}
	if err != nil {
		return err
	}
	return cmp.Or(copyStream(output, content), output.Close())
}
