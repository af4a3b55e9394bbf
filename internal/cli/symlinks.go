package cli

import (
	"context"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/timbrel-animation/cowstore"
)

// resolveArguments follows the symbolic links in the arguments that are paths in the store: for the first one in
// firstTree, and for the others in the present.
func resolveArguments(
	command *cobra.Command, firstTree cowstore.Tree, client *cowstore.Client, arguments []string,
) error {
	indexes, hasStoredPaths := storedPathArguments[command.Name()]
	for index, argument := range arguments {
		if !hasStoredPaths || indexes != nil && !slices.Contains(indexes, index) {
			continue
		}
		tree := firstTree
		if index > 0 {
			tree = client
		}
		resolved, err := tree.EvalSymlinks(command.Context(), argument, followsLastSymlink(command, argument))
		if err != nil {
			return err
		}
		if strings.HasSuffix(argument, "/") && resolved != "/" {
			resolved += "/"
		}
		arguments[index] = resolved
	}
	return nil
}

// checkLiteralPath returns a usage error if the canonical path leads through a symbolic link. A grant or quota would
// have no effect at such a path, and at the resolved path it would apply wherever the link's author has chosen.
func (a *application) checkLiteralPath(ctx context.Context, path string, includesLast bool) error {
	client, err := a.dialClient(ctx)
	if err != nil {
		return err
	}
	defer client.Close()
	resolved, err := client.EvalSymlinks(ctx, path, includesLast)
	if err == nil && resolved != path {
		return newUsageError("PATH %q leads through a symlink to %q; name that path if you mean it", path, resolved)
	}
	return err
}

// followsLastSymlink reports whether command acts on the target of a link that argument names, and not on the link.
func followsLastSymlink(command *cobra.Command, argument string) bool {
	switch command.Name() {
	case "patch":
		return true
	case "diff":
		return !command.Flags().Changed("recursive") || strings.HasSuffix(argument, "/")
	case "get":
		// A version belongs to the history of the name, which may have been a file before it became a link.
		return !command.Flags().Changed("recursive") && !command.Flags().Changed("version") ||
			strings.HasSuffix(argument, "/")
	case "ls", "stat", "du", "log":
		return strings.HasSuffix(argument, "/")
	}
	return false
}
