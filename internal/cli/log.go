package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/units"
)

func newLogCommand(app *application) *cobra.Command {
	var options cowstore.ChangeOptions
	command := &cobra.Command{
		Use:   "log PATH [--after CURSOR | --since TIME] [--follow]",
		Short: "List the changes at and below a path, oldest first",
		Example: "  cowstore log /show/shot-010 --since 2h\n" +
			"  cowstore log /show/shot-010 --since 0s --follow --json",
		Args: cobra.ExactArgs(1),
	}
	command.RunE = app.withClient(func(ctx context.Context, client *cowstore.Client, arguments []string) error {
		if command.Flags().Changed("after") && options.After == "" {
			return newUsageError("--after has an empty cursor")
		}
		if options.Follow {
			return app.followChanges(ctx, client.Changes(ctx, arguments[0], options))
		}
		return printItems(app, listChanges(ctx, client, arguments[0], options), formatChanges)
	})
	flags := command.Flags()
	flags.StringVar((*string)(&options.After), "after", "", "start after the commit that has `CURSOR`")
	flags.Var((*timeFlag)(&options.Since), "since", "start at `TIME`: RFC 3339, or a duration before now")
	flags.BoolVarP(&options.Follow, "follow", "f", false, "wait for new changes; with --json, print one object a line")
	command.MarkFlagsMutuallyExclusive("after", "since")
	return command
}

// timeFlag is a time in RFC 3339, or a duration before now.
type timeFlag time.Time

func (f *timeFlag) Type() string { return "time" }

func (f *timeFlag) String() string {
	if time.Time(*f).IsZero() {
		return ""
	}
	return time.Time(*f).Format(time.RFC3339Nano)
}

func (f *timeFlag) Set(text string) error {
	// RFC 3339 also allows lower case, and a space in place of the T.
	parsed, err := time.Parse(time.RFC3339, strings.Replace(strings.ToUpper(strings.TrimSpace(text)), " ", "T", 1))
	if err != nil {
		age, err := units.ParseDuration(text)
		if err != nil {
			return fmt.Errorf("expected a time with its zone, such as 2026-03-01T09:30:00Z, or a duration: %w", err)
		}
		parsed = time.Now().Add(-age)
	}
	*f = timeFlag(parsed)
	return nil
}

// listChanges reports a path that has neither a change nor a retained version, unless the caller resumes from a cursor.
func listChanges(
	ctx context.Context, client *cowstore.Client, path string, options cowstore.ChangeOptions,
) iter.Seq2[cowstore.Change, error] {
	return func(yield func(cowstore.Change, error) bool) {
		isKnownPath := options.After != ""
		for change, err := range client.Changes(ctx, path, options) {
			if isKnownPath = true; !yield(change, err) {
				return
			}
		}
		if isKnownPath {
			return
		}
		for _, err := range client.History(ctx, path) {
			if errors.Is(err, fs.ErrNotExist) {
				yield(cowstore.Change{}, err)
			}
			return
		}
	}
}

// followChanges prints each commit with one write, so that an interruption does not divide it.
func (a *application) followChanges(ctx context.Context, changes iter.Seq2[cowstore.Change, error]) error {
	var commit []cowstore.Change
	for change, err := range changes {
		if ctx.Err() != nil {
			break // An interruption is the normal end.
		}
		if err != nil {
			return err
		}
		if commit = append(commit, change); change.EndsCommit {
			if err := a.printCommit(commit); err != nil {
				return err
			}
			commit = commit[:0]
		}
	}
	return nil
}

func (a *application) printCommit(changes []cowstore.Change) error {
	if !a.jsonOutput {
		return a.printTable(nil, formatChanges(changes, false))
	}
	var lines []byte
	for _, change := range changes {
		encoded, err := json.Marshal(change)
		if err != nil {
			return err
		}
		lines = append(append(lines, encoded...), '\n')
	}
	return a.writeEscapedJSON(lines)
}

func formatChanges(changes []cowstore.Change, hasHeader bool) (rows [][]string) {
	if hasHeader {
		rows = append(rows, []string{"CURSOR", "TIME", "USER", "OPERATION", "VERSION", "PATH"})
	}
	for _, change := range changes {
		name := formatChangedPath(change.Path, change.OldPath, change.Type)
		rows = append(rows, []string{
			string(change.Cursor), change.Time.Local().Format(time.DateTime), change.User,
			fmt.Sprintf("%-*s", len(cowstore.ChangeAttributes), change.Operation), fmt.Sprint(change.Version), name,
		})
	}
	return rows
}

// formatChangedPath takes an empty oldPath unless the change is a rename.
func formatChangedPath(path, oldPath string, fileType cowstore.FileType) string {
	if fileType == cowstore.TypeDirectory && path != "/" {
		path += "/"
	}
	if oldPath != "" {
		path += " (from " + oldPath + ")"
	}
	return path
}
