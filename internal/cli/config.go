package cli

import (
	"context"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/settings"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
	"github.com/timbrel-animation/cowstore/internal/network/connection"
)

func newConfigCommand(app *application) *cobra.Command {
	get := &cobra.Command{
		Use:   "get [NAME]...",
		Short: "Print the named settings, or all of them",
		RunE: app.withCluster(func(ctx context.Context, cluster *connection.Connection, names []string) error {
			current, err := catalogclient.Call(ctx, cluster.Catalog, protocol.GetSettings, &protocol.Empty{})
			if err != nil {
				return err
			}
			return app.printSettings(settings.Decode(current), names)
		}),
	}
	var force bool
	set := &cobra.Command{
		Use:     "set NAME=VALUE... [--force]",
		Short:   "Change settings, all together or not at all",
		Example: "  cowstore config set retention=7d grace_period=2h",
		Args:    cobra.MinimumNArgs(1),
		RunE: app.withCluster(func(ctx context.Context, cluster *connection.Connection, assignments []string) error {
			request := &protocol.SetSettingsRequest{Assignments: assignments, Force: force}
			updated, err := catalogclient.CallAssignment(ctx, cluster.Catalog, protocol.SetSettings, request)
			if err != nil {
				return err
			}
			return app.printSettings(settings.Decode(updated), nil)
		}),
	}
	set.Flags().BoolVar(&force, "force", false, "lower retention even if that erases earlier or deleted versions")
	return newGroupCommand("config", "Read and change the cluster's settings", get, set)
}

// printSettings prints the settings in selectedNames, or all of them if it is empty.
func (a *application) printSettings(current settings.Settings, selectedNames []string) error {
	var knownNames []string
	var rows [][]string
	values := map[string]string{}
	for _, setting := range current.List() {
		knownNames = append(knownNames, setting.Name)
		if len(selectedNames) == 0 || slices.Contains(selectedNames, setting.Name) {
			values[setting.Name] = setting.Value
			rows = append(rows, []string{setting.Name + "=" + setting.Value})
		}
	}
	for _, name := range selectedNames {
		if !slices.Contains(knownNames, name) {
			return newUsageError("unknown setting %q; the settings are %s", name, strings.Join(knownNames, ", "))
		}
	}
	return a.printTable(values, rows)
}
