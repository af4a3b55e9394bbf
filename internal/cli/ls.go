package cli

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"iter"
	"time"

	"github.com/spf13/cobra"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/transfer"
	"github.com/timbrel-animation/cowstore/internal/units"
)

func newListCommand(app *application) *cobra.Command {
	var recursive bool
	command := &cobra.Command{
		Use:   "ls [PATH]",
		Short: "List a directory (default /)",
		Args:  cobra.MaximumNArgs(1),
		RunE: app.withClient(func(ctx context.Context, client *cowstore.Client, arguments []string) error {
			path := "/"
			if len(arguments) > 0 {
				path = arguments[0]
			}
			files, err := listFiles(ctx, client, path, recursive)
			if err != nil {
				return err
			}
			return app.printFiles(files)
		}),
	}
	registerRecursiveFlag(command, &recursive, "list subdirectories too")
	return command
}

// listFiles returns the entries of the directory at path, or path itself if it is not a directory.
func listFiles(ctx context.Context, client *cowstore.Client, path string, recursive bool) ([]cowstore.FileInfo, error) {
	info, err := client.Stat(ctx, path)
	switch {
	case err != nil:
		return nil, err
	case info.Type != cowstore.TypeDirectory:
		return []cowstore.FileInfo{info}, nil
	case !recursive:
		return collectFiles(client.ReadDir(ctx, path))
	}
	files := []cowstore.FileInfo{}
	err = transfer.WalkDirectory(ctx, client, path, func(info cowstore.FileInfo) { files = append(files, info) })
	return files, err
}

// collectFiles returns a non-nil slice, which JSON encodes as an array even if it is empty.
func collectFiles(sequence iter.Seq2[cowstore.FileInfo, error]) ([]cowstore.FileInfo, error) {
	files := []cowstore.FileInfo{}
	for info, err := range sequence {
		if err != nil {
			return nil, err
		}
		files = append(files, info)
	}
	return files, nil
}

func (a *application) printFiles(files []cowstore.FileInfo) error {
	if a.jsonOutput || len(files) == 0 {
		return a.printTable(files, nil)
	}
	rows := [][]string{{"MODE", "VERSION", "SIZE", "MODIFIED", "AUTHOR", "PATH"}}
	for _, info := range files {
		name := info.Path
		if info.Type == cowstore.TypeSymlink {
			name += " -> " + info.SymlinkTarget
		}
		rows = append(rows, []string{
			formatMode(info), fmt.Sprint(info.Version), units.FormatSize(info.Size),
			info.ModifiedTime.Local().Format(time.DateTime), cmp.Or(info.Author, info.Owner), name,
		})
	}
	return a.printTable(files, rows)
}

var typeModes = map[cowstore.FileType]fs.FileMode{cowstore.TypeDirectory: fs.ModeDir, cowstore.TypeSymlink: fs.ModeSymlink}

func formatMode(info cowstore.FileInfo) string { return (typeModes[info.Type] | info.Mode).String() }
