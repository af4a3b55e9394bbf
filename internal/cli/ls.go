package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io/fs"
	"iter"
	"time"

	"github.com/spf13/cobra"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/units"
	"github.com/timbrel-animation/cowstore/internal/cli/transfer"
)

// listingPageLength is the number of entries that a listing holds in memory. Columns are aligned within a page.
const listingPageLength = 10_000

func newListCommand(app *application) *cobra.Command {
	var recursive, includesDeleted bool
	var past pastFlags
	command := &cobra.Command{
		Use:   "ls [PATH]",
		Short: "List a directory (default /)",
		Args:  cobra.MaximumNArgs(1),
		RunE: app.withSource(&past, func(ctx context.Context, tree source, arguments []string) error {
			path := arguments[0]
			if includesDeleted {
				return app.printFiles(modifiedColumn, listWithDeleted(ctx, tree.client, path, recursive))
			}
			root, err := tree.Stat(ctx, path)
			if err != nil {
				return err
			}
			return app.printFiles(modifiedColumn, listFiles(ctx, tree, root, recursive))
		}),
	}
	registerRecursiveFlag(command, &recursive, "list subdirectories too")
	command.Flags().BoolVar(&includesDeleted, "deleted", false, "also list deleted entries that can be restored")
	past.register(command, "deleted")
	return command
}

// listFiles yields the entries of root, or root itself if it is not a directory.
func listFiles(
	ctx context.Context, client transfer.DirectoryReader, root cowstore.FileInfo, recursive bool,
) iter.Seq2[cowstore.FileInfo, error] {
	switch {
	case root.Type != cowstore.TypeDirectory:
		return func(yield func(cowstore.FileInfo, error) bool) { yield(root, nil) }
	case recursive:
		return transfer.ListDescendants(ctx, client, root)
	}
	return client.ReadDir(ctx, root.Path)
}

func (a *application) printFiles(column timeColumn, files iter.Seq2[cowstore.FileInfo, error]) error {
	return printItems(a, files, func(page []cowstore.FileInfo, hasHeader bool) [][]string {
		return formatFiles(column, page, hasHeader)
	})
}

// pageFormatter returns the rows of a table.
type pageFormatter[Item any] func(page []Item, hasHeader bool) [][]string

// printItems prints a table or a JSON array, one page at a time. An error leaves the array unterminated, so that a
// partial listing does not parse.
func printItems[Item any](a *application, items iter.Seq2[Item, error], format pageFormatter[Item]) error {
	page, isFirst := []Item{}, true
	for item, err := range items {
		if err != nil {
			return err
		}
		if len(page) == listingPageLength {
			if err := printPage(a, format, page, isFirst, false); err != nil {
				return err
			}
			page, isFirst = page[:0], false
		}
		page = append(page, item)
	}
	return printPage(a, format, page, isFirst, true)
}

// printPage prints a part of a listing. page is empty only if the listing is.
func printPage[Item any](a *application, format pageFormatter[Item], page []Item, isFirst, isLast bool) error {
	if !a.jsonOutput {
		return a.printTable(nil, format(page, isFirst && len(page) > 0))
	}
	encoded, err := json.MarshalIndent(page, "", "  ")
	if err != nil {
		return err
	}
	// A comma replaces the brackets between the arrays of two pages.
	if !isFirst {
		encoded[0] = ','
	}
	if !isLast {
		return a.writeEscapedJSON(encoded[:len(encoded)-len("\n]")])
	}
	return a.writeEscapedJSON(append(encoded, '\n'))
}

// timeColumn is the time that a table shows.
type timeColumn struct {
	header  string
	getTime func(cowstore.FileInfo) time.Time
}

var (
	modifiedColumn  = timeColumn{"MODIFIED", func(info cowstore.FileInfo) time.Time { return info.ModifiedTime }}
	committedColumn = timeColumn{"COMMITTED", func(info cowstore.FileInfo) time.Time { return info.CommitTime }}
)

func formatFiles(column timeColumn, files []cowstore.FileInfo, hasHeader bool) (rows [][]string) {
	if hasHeader {
		rows = append(rows, []string{"MODE", "VERSION", "SIZE", column.header, "AUTHOR", "PATH"})
	}
	for _, info := range files {
		name := info.Path
		if info.Type == cowstore.TypeSymlink {
			name += " -> " + info.SymlinkTarget
		}
		if info.IsDeleted {
			name += " (deleted)"
		}
		rows = append(rows, []string{
			formatMode(info), fmt.Sprint(info.Version), units.FormatSize(info.Size),
			column.getTime(info).Local().Format(time.DateTime), cmp.Or(info.Author, info.Owner), name,
		})
	}
	return rows
}

var typeModes = map[cowstore.FileType]fs.FileMode{
	cowstore.TypeDirectory: fs.ModeDir, cowstore.TypeSymlink: fs.ModeSymlink,
}

func formatMode(info cowstore.FileInfo) string { return (typeModes[info.Type] | info.Mode).String() }
