package cli

import (
	"context"
	"strings"

	"github.com/spf13/cobra"

	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
	"github.com/timbrel-animation/cowstore/internal/network/connection"
)

func newGrantCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:   "grant NAME read|write|none PATH",
		Short: "Set a user's access to a path and everything below it",
		Long:  "Set a user's access to PATH and everything below it, replacing the user's grants there. write includes read.",
		Args:  cobra.ExactArgs(3),
		RunE: app.withCluster(func(ctx context.Context, cluster *connection.Connection, arguments []string) error {
			name := arguments[0]
			levelName := arguments[1]
			level, ok := protocol.Grant_Level_value[strings.ToUpper(levelName)]
			if !ok {
				return newUsageError("level %q is not read, write or none", levelName)
			}
			path, err := app.resolvePath(ctx, arguments[2], false)
			if err != nil {
				return err
			}
			request := &protocol.SetGrantRequest{
				Name: name, Grant: &protocol.Grant{Path: path, Level: protocol.Grant_Level(level)},
			}
			if _, err := catalogclient.CallMutation(ctx, cluster.Catalog, protocol.SetGrant, request); err != nil {
				return err
			}
			return app.printMessage(map[string]string{"name": name, "level": levelName, "path": path},
				"%s: %s %s", name, levelName, path)
		}),
	}
}
