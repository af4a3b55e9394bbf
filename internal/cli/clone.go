package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/timbrel-animation/cowstore"
)

type cloneOptions struct {
	preconditionFlags
	recursive bool
	version   cowstore.Version
}

func newCloneCommand(app *application) *cobra.Command {
	var options cloneOptions
	var past pastFlags
	command := &cobra.Command{
		Use:   "clone SOURCE PATH",
		Short: "Copy a file or a directory without copying its data",
		Long: `Copy a file or a directory without copying its data.
With -r, PATH must be absent and becomes a copy of the directory as it was at one moment.`,
		Args: cobra.ExactArgs(2),
		RunE: app.withSource(&past, func(ctx context.Context, tree source, arguments []string) error {
			client, source, path := tree.client, arguments[0], arguments[1]
			if tree.view != nil {
				return app.clonePast(ctx, tree.view, source, path, options)
			}
			if options.recursive {
				if info, err := client.StatVersion(ctx, source, options.version); err != nil {
					return err
				} else if info.Type == cowstore.TypeDirectory {
					return app.cloneDirectory(ctx, client, source, path, options)
				}
			}
			if err := checkDestination(ctx, client, source, path, options.preconditionFlags); err != nil {
				return err
			}
			return app.commitFile(ctx, client, func(transaction *cowstore.Transaction) error {
				return transaction.Copy(source, path, options.buildOption(), cowstore.SourceVersion(options.version))
			})
		}),
	}
	options.register(command)
	registerRecursiveFlag(command, &options.recursive, "clone a directory tree")
	command.Flags().Var((*versionFlag)(&options.version), "version",
		"clone this version of SOURCE instead of the current one")
	past.register(command, "version")
	return command
}

func (a *application) cloneDirectory(
	ctx context.Context, client *cowstore.Client, source, path string, options cloneOptions,
) error {
	if err := options.checkDirectory(source); err != nil {
		return err
	}
	info, err := client.CloneDirectory(ctx, source, path)
	if err != nil {
		return err
	}
	return a.printFile(info)
}

func (o cloneOptions) checkDirectory(source string) error {
	if o != (cloneOptions{recursive: o.recursive}) {
		return newUsageError("%q is a directory, and --version, --if-version and --force apply only to files", source)
	}
	return nil
}

func (a *application) clonePast(
	ctx context.Context, view *cowstore.View, source, path string, options cloneOptions,
) error {
	info, err := view.Stat(ctx, source)
	switch {
	case err != nil:
	case info.Type == cowstore.TypeDirectory:
		err = options.checkDirectory(source)
	default:
		err = checkFileDestination(path)
	}
	if err != nil {
		return err
	}
	info, err = view.Clone(ctx, source, path, appendRecursive(options.recursive, options.buildOption())...)
	if err != nil {
		return err
	}
	return a.printFile(info)
}
