package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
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
			path, err := limits.CleanPath(arguments[2])
			if err != nil {
				return err
			}
			request := &protocol.SetGrantRequest{
				Name: name, Grant: &protocol.Grant{Path: path, Level: protocol.Grant_Level(level)},
			}
			if err := app.checkGrantPath(ctx, cluster, request); err != nil {
				return err
			}
			if err := changeAccess(ctx, app, cluster, protocol.SetGrant, request); err != nil {
				return err
			}
			return app.printMessage(map[string]string{"name": name, "level": levelName, "path": path},
				"%s: %s %s", name, levelName, path)
		}),
	}
}

// checkGrantPath refuses a path through a symbolic link, except to lower a grant that is stored at or below that path.
func (a *application) checkGrantPath(
	ctx context.Context, cluster *connection.Connection, request *protocol.SetGrantRequest,
) error {
	refusal := a.checkLiteralPath(ctx, request.Grant.Path, false)
	if refusal == nil || errcode.IsTransient(refusal) {
		return refusal
	}
	list, err := catalogclient.Call(ctx, cluster.Catalog, protocol.ListUsers, &protocol.Empty{})
	if err != nil {
		return err
	}
	isLowered := func(stored *protocol.Grant) bool {
		return stored.Level > request.Grant.Level && limits.ContainsPath(request.Grant.Path, stored.Path)
	}
	for _, user := range list.Users {
		if user.Name == request.Name && slices.ContainsFunc(user.Grants, isLowered) {
			fmt.Fprintf(a.stderr, "warning: only the grant of the literal path changes: %s\n", refusal)
			return nil
		}
	}
	return refusal
}
