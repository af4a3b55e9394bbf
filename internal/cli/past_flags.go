package cli

import (
	"context"
	"errors"
	"io/fs"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/timbrel-animation/cowstore"
)

// pastFlags select the snapshot or the time at which a command reads its first argument.
type pastFlags struct {
	snapshot string
	at       time.Time
}

// register also makes both flags exclude each of excludedFlags.
func (f *pastFlags) register(command *cobra.Command, excludedFlags ...string) {
	command.Flags().StringVar(&f.snapshot, "snapshot", "",
		"read the snapshot `NAME` of the path or of its nearest ancestor")
	command.Flags().Var((*timeFlag)(&f.at), "at", "read the past at `TIME`: RFC 3339, or a duration before now")
	command.MarkFlagsMutuallyExclusive(append([]string{"snapshot", "at"}, excludedFlags...)...)
}

// source is the namespace of a command's first argument.
type source struct {
	cowstore.Tree
	client *cowstore.Client
	// view is nil for the present.
	view *cowstore.View
}

// statVersion takes a version only in the present.
func (s source) statVersion(ctx context.Context, path string, version cowstore.Version) (cowstore.FileInfo, error) {
	if version == 0 {
		return s.Stat(ctx, path)
	}
	return s.client.StatVersion(ctx, path, version)
}

// openVersion takes a version only in the present.
func (s source) openVersion(ctx context.Context, path string, version cowstore.Version) (*cowstore.Reader, error) {
	if version == 0 {
		return s.Open(ctx, path)
	}
	return s.client.OpenVersion(ctx, path, version)
}

// withSource is withClient for a command that has pastFlags. Its first argument is "/" by default.
func (a *application) withSource(flags *pastFlags, run func(context.Context, source, []string) error) runFunc {
	return func(command *cobra.Command, arguments []string) error {
		if len(arguments) == 0 {
			arguments = []string{"/"}
		}
		if !command.Flags().Changed("snapshot") && !command.Flags().Changed("at") {
			return a.withClient(func(ctx context.Context, client *cowstore.Client, arguments []string) error {
				return run(ctx, source{Tree: client, client: client}, arguments)
			})(command, arguments)
		}
		return a.withLiteralArguments(func(ctx context.Context, client *cowstore.Client, arguments []string) error {
			view, err := flags.openView(ctx, client, command.Flags().Changed("at"), &arguments[0])
			if err != nil {
				return err
			}
			defer view.Close()
			if err := resolveArguments(command, view, client, arguments); err != nil {
				return err
			}
			return run(ctx, source{Tree: view, client: client, view: view}, arguments)
		})(command, arguments)
	}
}

// openView replaces *path by its target if only the current symlinks in it lead to the snapshot.
func (f *pastFlags) openView(
	ctx context.Context, client *cowstore.Client, selectsTime bool, path *string,
) (*cowstore.View, error) {
	if selectsTime {
		return client.OpenAt(ctx, f.at)
	}
	view, err := client.OpenSnapshot(ctx, *path, f.snapshot)
	if !errors.Is(err, fs.ErrNotExist) {
		return view, err
	}
	target, linkError := client.EvalSymlinks(ctx, *path, true)
	if linkError != nil || target == strings.TrimSuffix(*path, "/") {
		return nil, err
	}
	*path = target
	return client.OpenSnapshot(ctx, target, f.snapshot)
}
