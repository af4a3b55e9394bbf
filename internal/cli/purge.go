package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/spf13/cobra"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/units"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
	"github.com/timbrel-animation/cowstore/internal/network/connection"
)

type purgeReport struct {
	Path         string `json:"path"`
	VersionCount uint64 `json:"version_count"`
	LogicalBytes uint64 `json:"logical_bytes"`
}

func newPurgeCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:   "purge PATH",
		Short: "Erase the earlier and deleted versions at and below a path, for good",
		Args:  cobra.ExactArgs(1),
		RunE:  app.withCluster(app.purgePath),
	}
}

func (a *application) purgePath(ctx context.Context, cluster *connection.Connection, arguments []string) error {
	path, err := limits.CleanPath(arguments[0])
	if err != nil {
		return err
	}
	// Whoever has made a link must not choose whose history is erased.
	if err := a.checkLiteralPath(ctx, path, false); err != nil {
		return err
	}
	report := purgeReport{Path: path}
	for request := (&protocol.PurgeRequest{Path: path}); ; {
		page, err := catalogclient.CallMutation(ctx, cluster.Catalog, protocol.Purge, request)
		if err != nil && report.VersionCount > 0 {
			return newErrorAfterChange(fmt.Sprintf("%d versions were erased", report.VersionCount), err)
		} else if err != nil {
			return explainMissingLevel(ctx, cluster, err, "purging a path")
		}
		report.VersionCount += page.VersionCount
		report.LogicalBytes = min(report.LogicalBytes+page.LogicalBytes, math.MaxInt64)
		if request.PageToken = page.NextPageToken; len(request.PageToken) == 0 {
			return a.printMessage(report, "%s: erased %d versions of %s in all. Garbage collection frees the blocks that "+
				"no other version or open file uses.", path, report.VersionCount, units.FormatSize(int64(report.LogicalBytes)))
		}
	}
}

// explainMissingLevel names feature level 3 if a leader of v0.3.0 has caused err by not knowing a method.
func explainMissingLevel(ctx context.Context, cluster *connection.Connection, err error, subject string) error {
	if !errors.Is(err, errcode.UnsupportedVersion) {
		return err
	}
	status, statusError := catalogclient.Call(ctx, cluster.Catalog, protocol.GetUpgradeStatus, &protocol.Empty{})
	if statusError != nil {
		return err
	}
	return cmp.Or(feature.Decode(status.Level).Require(feature.Level3, subject), err)
}
