package cli

import (
	"context"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/timbrel-animation/cowstore/internal/base/units"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
	"github.com/timbrel-animation/cowstore/internal/network/connection"
)

type quotaReport struct {
	Path               string `json:"path"`
	LimitBytes         uint64 `json:"limit_bytes"`
	UsedBytes          uint64 `json:"used_bytes"`
	RetainedBytes      uint64 `json:"retained_bytes"`
	RetainedLimitBytes uint64 `json:"retained_limit_bytes"`
}

func newQuotaCommand(app *application) *cobra.Command {
	set := &cobra.Command{
		Use:   "set PATH SIZE|none",
		Short: "Limit the logical bytes of the current versions below a path",
		Args:  cobra.ExactArgs(2),
		RunE:  app.withCluster(app.setQuota),
	}
	list := &cobra.Command{
		Use: "ls", Short: "List the quotas and their usage", Args: cobra.NoArgs, RunE: app.withCluster(app.listQuotas),
	}
	return newGroupCommand("quota", "Set and list directory quotas", set, list)
}

func (a *application) setQuota(ctx context.Context, cluster *connection.Connection, arguments []string) error {
	quota, limit := &protocol.Quota{}, arguments[1]
	if !strings.EqualFold(limit, "none") {
		size, err := units.ParseSize(limit)
		if err != nil {
			return newUsageError("%w", err)
		}
		quota.LimitBytes = new(uint64(size))
	}
	var err error
	if quota.Path, err = limits.CleanPath(arguments[0]); err != nil {
		return err
	}
	if err := a.checkQuotaPath(ctx, cluster, quota); err != nil {
		return err
	}
	if _, err := catalogclient.CallAssignment(ctx, cluster.Catalog, protocol.SetQuota, quota); err != nil {
		return err
	}
	return a.printMessage(map[string]any{"path": quota.Path, "limit_bytes": quota.LimitBytes},
		"%s: quota %s", quota.Path, limit)
}

// checkQuotaPath refuses a path through a symbolic link, except to remove a quota that is stored at that path.
func (a *application) checkQuotaPath(ctx context.Context, cluster *connection.Connection, quota *protocol.Quota) error {
	if quota.LimitBytes == nil {
		list, err := catalogclient.Call(ctx, cluster.Catalog, protocol.ListQuotas, &protocol.Empty{})
		hasPath := func(stored *protocol.Quota) bool { return stored.Path == quota.Path }
		if err != nil || slices.ContainsFunc(list.Quotas, hasPath) {
			return err
		}
	}
	return a.checkLiteralPath(ctx, quota.Path, true)
}

func (a *application) listQuotas(ctx context.Context, cluster *connection.Connection, _ []string) error {
	response, err := catalogclient.Call(ctx, cluster.Catalog, protocol.ListQuotas, &protocol.Empty{})
	if err != nil {
		return err
	}
	reports := []quotaReport{}
	rows := [][]string{{"PATH", "USED", "LIMIT", "RETAINED", "RETAINED LIMIT"}}
	for _, quota := range response.Quotas {
		reports = append(reports, quotaReport{
			Path: quota.Path, LimitBytes: quota.GetLimitBytes(), UsedBytes: quota.UsedBytes,
			RetainedBytes: quota.RetainedBytes, RetainedLimitBytes: quota.RetainedLimitBytes,
		})
		rows = append(rows, []string{
			quota.Path, units.FormatSize(int64(quota.UsedBytes)), units.FormatSize(int64(quota.GetLimitBytes())),
			units.FormatSize(int64(quota.RetainedBytes)), units.FormatSize(int64(quota.RetainedLimitBytes)),
		})
	}
	return a.printTable(reports, rows)
}
