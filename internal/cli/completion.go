package cli

import (
	"cmp"
	"context"
	"path/filepath"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/spf13/cobra"

	"github.com/timbrel-animation/cowstore"
)

const (
	// completionTimeout keeps the shell responsive when the cluster is unreachable.
	completionTimeout  = 2 * time.Second
	maxCompletionCount = 1000
)

// storedPathArguments gives, for each command, the indexes of the arguments that are paths in the store. The shell
// completes the others as local paths. Without an index, every argument is a stored path.
var storedPathArguments = map[string][]int{
	"put": {1}, "get": {0},
	"clone": nil, "patch": nil, "stat": nil, "ls": nil, "mkdir": nil, "mv": nil, "rm": nil,
	"history": nil, "log": nil, "purge": nil, "restore": nil, "diff": nil, "du": nil, "verify": nil, "warm": nil,
}

func (a *application) registerPathCompletions(root *cobra.Command) {
	for _, command := range root.Commands() {
		indexes, hasStoredPaths := storedPathArguments[command.Name()]
		if !hasStoredPaths {
			continue
		}
		command.ValidArgsFunction = func(
			command *cobra.Command, arguments []string, prefix string,
		) ([]string, cobra.ShellCompDirective) {
			if indexes != nil && !slices.Contains(indexes, len(arguments)) {
				return nil, cobra.ShellCompDirectiveDefault
			}
			paths := a.listPathsWithPrefix(command.Context(), cmp.Or(prefix, "/"))
			if len(paths) == 1 && strings.HasSuffix(paths[0], "/") {
				return paths, cobra.ShellCompDirectiveNoFileComp | cobra.ShellCompDirectiveNoSpace
			}
			return paths, cobra.ShellCompDirectiveNoFileComp
		}
	}
}

// listPathsWithPrefix returns the entries of one directory, subdirectories with a trailing slash. After an error, which
// a shell could not show, it returns those found so far.
func (a *application) listPathsWithPrefix(ctx context.Context, prefix string) (paths []string) {
	a.timeout, a.hasTimeout = completionTimeout, true
	ctx, cancel := context.WithTimeout(ctx, completionTimeout)
	defer cancel()
	client, err := a.dialClient(ctx, cowstore.WithCacheSize(0))
	if err != nil {
		return nil
	}
	defer client.Close()
	for entry, err := range client.ReadDir(ctx, filepath.Dir(prefix)) {
		if err != nil || len(paths) == maxCompletionCount {
			break
		}
		// Other users choose these names, and the completion scripts pass their input through shell expansion.
		if !strings.HasPrefix(entry.Path, prefix) || strings.ContainsFunc(entry.Path, needsShellQuoting) {
			continue
		}
		if entry.Type == cowstore.TypeDirectory {
			entry.Path += "/"
		}
		paths = append(paths, entry.Path)
	}
	return paths
}

func needsShellQuoting(character rune) bool {
	return !unicode.In(character, unicode.Letter, unicode.Digit, unicode.Mark) &&
		!strings.ContainsRune("/._-+,@", character)
}
