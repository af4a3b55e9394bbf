package cli

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/units"
)

func newStatCommand(app *application) *cobra.Command {
	var version cowstore.Version
	var past pastFlags
	command := &cobra.Command{
		Use:   "stat PATH",
		Short: "Describe a file, a directory or a symlink",
		Args:  cobra.ExactArgs(1),
		RunE: app.withSource(&past, func(ctx context.Context, tree source, arguments []string) error {
			info, err := tree.statVersion(ctx, arguments[0], version)
			if err != nil {
				return err
			}
			return app.printTable(info, formatFileDetails(info))
		}),
	}
	command.Flags().Var((*versionFlag)(&version), "version", "describe this version instead of the current one")
	past.register(command, "version")
	return command
}

func formatUnixID(id *uint32) string {
	if id == nil {
		return ""
	}
	return fmt.Sprint(*id)
}

func formatFileDetails(info cowstore.FileInfo) [][]string {
	rows := [][]string{
		{"Path:", info.Path},
		{"Type:", string(info.Type)},
		{"Target:", info.SymlinkTarget},
		{"Version:", fmt.Sprint(info.Version)},
		{"Size:", fmt.Sprintf("%d (%s)", info.Size, units.FormatSize(info.Size))},
		{"Mode:", formatMode(info)},
		{"UID:", formatUnixID(info.UserID)},
		{"GID:", formatUnixID(info.GroupID)},
		{"Modified:", info.ModifiedTime.Local().Format(time.RFC3339)},
		{"Owner:", info.Owner},
		{"Author:", info.Author},
	}
	for _, name := range slices.Sorted(maps.Keys(info.ExtendedAttributes)) {
		rows = append(rows, []string{"Attribute:", fmt.Sprintf("%s=%q", name, info.ExtendedAttributes[name])})
	}
	return slices.DeleteFunc(rows, func(row []string) bool { return row[1] == "" })
}
