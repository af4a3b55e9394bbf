package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/units"
)

// streamArgument stands for stdin or stdout in place of a local path.
const streamArgument = "-"

// withClient adapts a command that uses the client library.
func (a *application) withClient(run func(context.Context, *cowstore.Client, []string) error) runFunc {
	return func(command *cobra.Command, arguments []string) error {
		return a.withLiteralArguments(func(ctx context.Context, client *cowstore.Client, arguments []string) error {
			if err := resolveArguments(command, client, client, arguments); err != nil {
				return err
			}
			return run(ctx, client, arguments)
		})(command, arguments)
	}
}

// withLiteralArguments is withClient that follows no symbolic link in the arguments.
func (a *application) withLiteralArguments(run func(context.Context, *cowstore.Client, []string) error) runFunc {
	return func(command *cobra.Command, arguments []string) error {
		// A command reads each block at most once, so a data cache would only use memory.
		client, err := a.dialClient(command.Context(), cowstore.WithCacheSize(0),
			cowstore.WithOutageReporter(func(message string) { fmt.Fprintln(a.stderr, "warning:", message) }))
		if err != nil {
			return err
		}
		// If the lease cannot be released, it expires. That does not change the command's outcome.
		defer client.Close()
		return run(command.Context(), client, arguments)
	}
}

func (a *application) dialClient(ctx context.Context, options ...cowstore.Option) (*cowstore.Client, error) {
	configuration, err := a.loadClientConfig()
	if err != nil {
		return nil, err
	}
	return a.dialWithConfig(ctx, configuration, options...)
}

func (a *application) dialWithConfig(
	ctx context.Context, configuration cowstore.Config, options ...cowstore.Option,
) (*cowstore.Client, error) {
	if a.hasTimeout {
		options = append(options, cowstore.WithTimeout(a.timeout))
	}
	return cowstore.Dial(ctx, configuration, options...)
}

func (a *application) loadClientConfig() (cowstore.Config, error) {
	path, err := a.getConfigPath()
	if err != nil {
		return cowstore.Config{}, err
	}
	return cowstore.LoadConfig(path)
}

// commitFile commits the one operation that stage adds, and prints the entry that it wrote.
func (a *application) commitFile(
	ctx context.Context, client *cowstore.Client, stage func(*cowstore.Transaction) error,
) error {
	result, err := client.Update(ctx, stage)
	if err != nil {
		return err
	}
	return a.printFile(result.Files[0])
}

func (a *application) printFile(info cowstore.FileInfo) error {
	description := string(info.Type)
	if info.Type == cowstore.TypeFile {
		description = units.FormatSize(info.Size)
	}
	return a.printMessage(info, "%s: version %d, %s", info.Path, info.Version, description)
}
