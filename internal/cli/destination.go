package cli

import (
	"context"
	"strings"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
)

// checkFileDestination refuses a path whose syntax names a directory.
func checkFileDestination(path string) error {
	if strings.HasSuffix(path, "/") {
		return newUsageError("PATH %q ends with /; name the file itself", path)
	}
	return nil
}

// checkDestination refuses to move or copy a file to a directory's name, or a symlink onto its target. It leaves the
// report of an unusable source to the commit.
func checkDestination(
	ctx context.Context, client *cowstore.Client, source, path string, precondition preconditionFlags,
) error {
	if !strings.HasSuffix(path, "/") && precondition == (preconditionFlags{}) {
		return nil
	}
	info, err := client.Stat(ctx, source)
	if err != nil || info.Type == cowstore.TypeDirectory {
		return ignorePermanentError(err)
	}
	if err := checkFileDestination(path); err != nil || info.Type != cowstore.TypeSymlink {
		return err
	}
	replaced, err := client.Stat(ctx, path)
	if err != nil {
		return ignorePermanentError(err)
	}
	target, err := client.EvalSymlinks(ctx, source, true)
	if target == replaced.Path {
		return newUsageError("the symlink %q would replace its target %q", source, target)
	}
	return ignorePermanentError(err)
}

func ignorePermanentError(err error) error {
	if errcode.IsTransient(err) {
		return err
	}
	return nil
}
