package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/catalog/access"
	"github.com/timbrel-animation/cowstore/internal/cli/provision"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
	"github.com/timbrel-animation/cowstore/internal/network/config"
	"github.com/timbrel-animation/cowstore/internal/network/connection"
)

type userReport struct {
	Name  string `json:"name"`
	Admin bool   `json:"admin"`
	// Grants maps a path to its level.
	Grants map[string]string `json:"grants"`
}

func newUserCommand(app *application) *cobra.Command {
	list := &cobra.Command{
		Use:   "ls",
		Short: "List the users and their grants",
		Args:  cobra.NoArgs,
		RunE: app.withCluster(func(ctx context.Context, cluster *connection.Connection, _ []string) error {
			response, err := catalogclient.Call(ctx, cluster.Catalog, protocol.ListUsers, &protocol.Empty{})
			if err != nil {
				return err
			}
			return app.printUsers(response.Users)
		}),
	}
	revoke := &cobra.Command{
		Use:   "revoke NAME",
		Short: "Remove a user, and invalidate the user's credentials permanently",
		Args:  cobra.ExactArgs(1),
		RunE: app.withCluster(func(ctx context.Context, cluster *connection.Connection, arguments []string) error {
			request := &protocol.RevokeUserRequest{Name: arguments[0]}
			if err := changeAccess(ctx, app, cluster, protocol.RevokeUser, request); err != nil {
				return err
			}
			return app.printMessage(map[string]string{"name": request.Name}, "Revoked user %s.", request.Name)
		}),
	}
	return newGroupCommand("user", "Add, list and revoke users", newUserAddCommand(app), list, revoke)
}

// changeAccess warns if a restore would undo a loss of access. That is no failure, because the change is in effect.
func changeAccess[Request any](
	ctx context.Context, app *application, cluster *connection.Connection,
	method rpc.Method[Request, protocol.AccessChange], request *Request,
) error {
	change, err := catalogclient.CallAssignment(ctx, cluster.Catalog, method, request)
	if names := change.GetUnsavedWitnesses(); len(names) > 0 {
		fmt.Fprintln(app.stderr, "warning: the change is in effect, but a restore of the catalog would undo it until more "+
			"of these block servers run:", escapeText(strings.Join(names, ", ")))
	}
	return err
}

func newUserAddCommand(app *application) *cobra.Command {
	var outputPath, authorityDirectory string
	user := &protocol.User{}
	command := &cobra.Command{
		Use:   "add NAME --output FILE",
		Short: "Create a user without grants, and write the user's configuration file",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			ctx := command.Context()
			cluster, err := app.openAsAdministrator(authorityDirectory)
			if err != nil {
				return err
			}
			defer cluster.Close()
			user.Name, user.CredentialId = arguments[0], drawCredentialID()
			// The file is created first, so that an unusable path leaves no user whose key nobody has.
			placeholder, err := os.OpenFile(outputPath, os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o600)
			if err != nil {
				return fmt.Errorf("--output must name a new file: %w", err)
			}
			if err := cmp.Or(placeholder.Close(), addUser(ctx, cluster, user, outputPath)); err != nil {
				return errors.Join(err, os.Remove(outputPath))
			}
			return app.printMessage(map[string]string{"name": user.Name, "output": outputPath},
				"Added user %s. %s holds the user's private key.", user.Name, outputPath)
		},
	}
	command.Flags().StringVar(&authorityDirectory, "dir", "",
		"authenticate with the authority.toml in `DIRECTORY`, if no administrator has a key")
	command.Flags().StringVar(&outputPath, "output", "", "configuration `FILE` to create")
	command.Flags().BoolVar(&user.Admin, "admin", false, "allow every path and every administrative command")
	cobra.CheckErr(command.MarkFlagRequired("output"))
	return command
}

// drawCredentialID stays below 2^63, because TOML integers are signed.
func drawCredentialID() uint64 { return 1 + rand.Uint64N(math.MaxInt64) }

// openAsAdministrator uses the configuration file, or a temporary identity if authorityDirectory is not empty.
func (a *application) openAsAdministrator(authorityDirectory string) (*connection.Connection, error) {
	if authorityDirectory == "" {
		return a.openCluster()
	}
	authority, err := provision.Open(authorityDirectory)
	if err != nil {
		return nil, err
	}
	identity, err := authority.IssueClient(rpc.Peer{
		Name: provision.AuthorityFileName, Role: rpc.RoleAdmin, CredentialID: drawCredentialID(),
	})
	if err != nil {
		return nil, err
	}
	return connection.Open(identity, a.timeout)
}

func addUser(ctx context.Context, cluster *connection.Connection, user *protocol.User, outputPath string) error {
	issued, err := catalogclient.CallMutation(ctx, cluster.Catalog, protocol.AddUser, user)
	if errors.Is(err, errcode.OutcomeUnknown) {
		return fmt.Errorf("%w; no key was received, so if this adds user %q, revoke and add the user again", err, user.Name)
	}
	if err != nil {
		return err
	}
	client, peer := cluster.Config, access.NewPeer(user)
	client.Name, client.Role, client.CredentialID = peer.Name, peer.Role.String(), peer.CredentialID
	client.Certificate, client.Key = issued.Certificate, issued.Key
	return config.Save(outputPath, client)
}

func (a *application) printUsers(users []*protocol.User) error {
	reports := []userReport{}
	rows := [][]string{{"NAME", "ROLE", "GRANTS"}}
	for _, user := range users {
		report := userReport{Name: user.Name, Admin: user.Admin, Grants: map[string]string{}}
		var grants []string
		for _, grant := range user.Grants {
			report.Grants[grant.Path] = access.FormatLevel(grant.Level)
			grants = append(grants, report.Grants[grant.Path]+" "+grant.Path)
		}
		reports = append(reports, report)
		rows = append(rows, []string{user.Name, access.NewPeer(user).Role.String(), strings.Join(grants, ", ")})
	}
	return a.printTable(reports, rows)
}
