package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/cli/transfer"
	"github.com/timbrel-animation/cowstore/internal/mirror"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

// Exit codes are part of the interface that scripts depend on.
const (
	exitSuccess        = 0
	exitFailure        = 1
	exitUsage          = 2
	exitNotFound       = 3
	exitConflict       = 4
	exitRefused        = 5
	exitOutcomeUnknown = 6
)

// failure is how a class of errors is reported.
type failure struct {
	exitCode int
	remedy   string
}

const statusRemedy = "Run `cowstore status` to see which nodes are down, then try again."

var failures = map[errcode.Code]failure{
	errcode.Conflict: {exitConflict, "Nothing changed. Check the current state, then try again."},
	errcode.PermissionDenied: {
		exitRefused, "Check that the configuration file belongs to this cluster, or ask an administrator for access.",
	},
	errcode.Locked:       {exitConflict, "Nothing changed. `cowstore lock ls` lists the locks."},
	errcode.NotLeader:    {exitRefused, statusRemedy},
	errcode.NoQuorum:     {exitRefused, statusRemedy},
	errcode.Unreachable:  {exitRefused, statusRemedy},
	errcode.NoResponse:   {exitRefused, statusRemedy},
	errcode.Unavailable:  {exitRefused, statusRemedy},
	errcode.StaleRoute:   {exitRefused, statusRemedy},
	errcode.Overloaded:   {exitRefused, "Try again later, or with a longer --timeout."},
	errcode.LeaseExpired: {exitRefused, "Run the command again."},
	errcode.Aborted: {
		exitRefused, "The transaction did not commit and never will. Run the original command again.",
	},
	errcode.NoSpace: {
		exitRefused, "Delete files and wait for garbage collection (`cowstore gc status`), or add a block server.",
	},
	errcode.QuotaExceeded: {exitRefused, "Delete files, or ask an administrator to run `cowstore quota set`."},
	errcode.OutcomeUnknown: {
		exitOutcomeUnknown, "The change may still take effect. Check for it once `cowstore status` shows a leader.",
	},
	errcode.LimitExceeded:      {exitUsage, "Reduce the request to within the limit."},
	errcode.Corrupt:            {exitFailure, "Run `cowstore verify --data` to find the damaged files."},
	errcode.UnsupportedVersion: {exitFailure, "Use a cowstore release that supports this version (`cowstore version`)."},
	errcode.NotDirectory:       {exitFailure, "Check the path and its parents with `cowstore stat`."},
	errcode.IsDirectory:        {exitFailure, "Name a file, or add -r to work on a whole directory."},
	errcode.NotEmpty:           {exitFailure, "`cowstore rm -r` removes a directory with its content."},
}

func newUsageError(format string, arguments ...any) error {
	return errcode.InvalidArgument.Errorf(format, arguments...)
}

// newErrorAfterChange describes a failure that follows change. It drops the class of cause, because the exit code of a
// refusal promises that nothing changed.
func newErrorAfterChange(change string, cause error) error {
	return fmt.Errorf("%s, but the command did not finish: %s", change, cause.Error())
}

// reportError prints what failed and what to do next, and returns the exit code.
func (a *application) reportError(ctx context.Context, command *cobra.Command, err error) int {
	if pathError, ok := errors.AsType[*fs.PathError](err); ok && errors.Is(pathError, syscall.EPIPE) {
		// The reader of the output, such as head, has all that it needs.
		return exitFailure
	}
	result := classifyFailure(ctx, command, err)
	fmt.Fprintf(a.stderr, "%s: %s\n", command.CommandPath(), escapeText(err.Error()))
	if result.remedy != "" {
		fmt.Fprintln(a.stderr, result.remedy)
	}
	return result.exitCode
}

func classifyFailure(ctx context.Context, command *cobra.Command, err error) failure {
	code := errcode.Classify(err)
	_, isLocal := errors.AsType[*fs.PathError](err)
	result, isKnown := failures[code]
	unknown, isResolvable := errors.AsType[*cowstore.OutcomeUnknownError](err)
	assignment, _ := errors.AsType[*catalogclient.UnknownAssignmentError](err)
	conflict, _ := errors.AsType[*cowstore.ConflictError](err)
	_, isForeignChange := errors.AsType[*mirror.ConflictError](err)
	switch {
	case isForeignChange:
		return failure{exitConflict, foreignChangeRemedy}
	case isResolvable && !errors.Is(err, transfer.ErrPartialUpload):
		return failure{
			exitOutcomeUnknown,
			fmt.Sprintf("The commit may still take effect. To settle it, run: cowstore resolve %d", unknown.Transaction),
		}
	case assignment != nil:
		return failure{
			exitOutcomeUnknown,
			"The change may still take effect. To settle it, run: cowstore resolve " + assignment.Call.FormatID(),
		}
	case ctx.Err() != nil && code != errcode.OutcomeUnknown:
		return failure{exitFailure, "The command was interrupted. Run it again to finish."}
	case errors.Is(err, transfer.ErrPartialUpload):
		// The exit codes of a conflict and a refusal promise that nothing changed.
		return failure{
			exitFailure,
			"Each committed file is complete. Correct the cause and run the command again, which skips those files.",
		}
	case code == errcode.NotFound:
		return failure{exitNotFound, suggestListing(command)}
	case code == errcode.InvalidArgument:
		return failure{exitUsage, fmt.Sprintf("Run `%s --help` for usage.", command.CommandPath())}
	case conflict != nil && conflict.Current != nil && conflict.Current.Type == cowstore.TypeDirectory &&
		command.Name() != "restore":
		return failure{exitConflict, "That path is a directory. A destination is the new name itself, not its parent."}
	case code == errcode.Conflict && acceptsForce(command):
		return failure{exitConflict, "Check the current state, then try again or add --force."}
	case isKnown:
		return result
	case isLocal:
		return failure{exitFailure, "Check the local path, its permissions and the free space on its disk."}
	}
	return failure{exitCode: exitFailure}
}

// acceptsForce reports whether the command line would be valid with --force added, and that overrides a conflict.
func acceptsForce(command *cobra.Command) bool {
	flags := command.Flags()
	return command.GroupID == fileSection && command.Flag("force") != nil && !flags.Changed("if-version") &&
		(command.Flag("to") == nil || flags.Changed("to"))
}

// suggestListing names the command that lists valid arguments of command.
func suggestListing(command *cobra.Command) string {
	if command.GroupID == fileSection {
		return "Check the argument: `cowstore ls` lists paths, and `cowstore history PATH` lists versions."
	}
	if group := command.Parent(); group.HasParent() {
		if listing, _, _ := group.Find([]string{"ls"}); listing != group {
			return fmt.Sprintf("Check the argument against `%s`.", listing.CommandPath())
		}
	}
	return fmt.Sprintf("Check the argument. `%s --help` describes it.", command.CommandPath())
}
