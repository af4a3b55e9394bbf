package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
	"github.com/timbrel-animation/cowstore/internal/network/connection"
)

type auditReport struct {
	Sequence uint64    `json:"sequence"`
	Time     time.Time `json:"time"`
	User     string    `json:"user"`
	Action   string    `json:"action"`
	Path     string    `json:"path,omitempty"`
	Version  uint64    `json:"version,omitempty"`
	Detail   string    `json:"detail,omitempty"`
}

func newAuditCommand(app *application) *cobra.Command {
	var afterSequence, limit uint64
	command := &cobra.Command{
		Use:   "audit [--after SEQUENCE] [--limit COUNT]",
		Short: "Print the newest commits, deletes and administrative calls, oldest first",
		Args:  cobra.NoArgs,
	}
	command.RunE = app.withCluster(func(ctx context.Context, cluster *connection.Connection, _ []string) error {
		request := &protocol.ListAuditRecordsRequest{NewestCount: limit}
		if command.Flags().Changed("after") {
			request.AfterSequence = &afterSequence
		}
		records, err := fetchAuditRecords(ctx, cluster.Catalog, request, limit)
		if err != nil {
			return err
		}
		return app.printAuditRecords(records)
	})
	command.Flags().Uint64Var(&afterSequence, "after", 0, "print the records that follow `SEQUENCE` instead of the newest")
	command.Flags().Uint64Var(&limit, "limit", 1000, "print at most `COUNT` records")
	return command
}

func fetchAuditRecords(
	ctx context.Context, catalog *catalogclient.Client, request *protocol.ListAuditRecordsRequest, limit uint64,
) ([]*protocol.AuditRecord, error) {
	var records []*protocol.AuditRecord
	for uint64(len(records)) < limit {
		page, err := catalogclient.Call(ctx, catalog, protocol.ListAuditRecords, request)
		if err != nil || len(page.Records) == 0 {
			return records, err
		}
		records = append(records, page.Records...)
		request.AfterSequence = &records[len(records)-1].Sequence
		if *request.AfterSequence == page.NewestSequence {
			break
		}
	}
	return records[:min(limit, uint64(len(records)))], nil
}

func (a *application) printAuditRecords(records []*protocol.AuditRecord) error {
	reports := []auditReport{}
	rows := [][]string{{"SEQUENCE", "TIME", "USER", "ACTION", "PATH", "VERSION", "DETAIL"}}
	for _, record := range records {
		recordTime, version := time.Unix(0, record.Time).UTC(), ""
		if record.Version != 0 {
			version = fmt.Sprint(record.Version)
		}
		reports = append(reports, auditReport{
			record.Sequence, recordTime, record.User, record.Action, record.Path, record.Version, record.Detail,
		})
		rows = append(rows, []string{
			fmt.Sprint(record.Sequence), recordTime.Format(time.RFC3339), record.User, record.Action, record.Path, version,
			record.Detail,
		})
	}
	return a.printTable(reports, rows)
}
