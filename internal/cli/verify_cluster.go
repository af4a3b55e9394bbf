package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/base/units"
	"github.com/timbrel-animation/cowstore/internal/cli/inspect"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
	"github.com/timbrel-animation/cowstore/internal/network/connection"
	"github.com/timbrel-animation/cowstore/internal/network/surveyclient"
)

const (
	maxSurveyingServerCount = 128
	silentHolderAdvice      = "a server that may have some of those blocks does not answer, so start it first"
)

func newSurveyPool(ctx context.Context, cluster *connection.Connection) (*surveyclient.Pool, error) {
	status, err := cluster.GetStatus(ctx)
	return surveyclient.NewPool(sched.System, cluster.Caller, status.GetNodes(), maxSurveyingServerCount), err
}

func (a *application) listLostVersions(ctx context.Context, cluster *connection.Connection, path string) error {
	path, err := limits.CleanPath(path)
	if err != nil {
		return err
	}
	pool, err := newSurveyPool(ctx, cluster)
	if err != nil {
		return err
	}
	lost, err := inspect.ListLostVersions(ctx, cluster.Catalog, pool, path)
	if err != nil {
		return err
	}
	if path == "/" {
		_, err = catalogclient.Call(ctx, cluster.Catalog, protocol.RecordVerification, &protocol.Empty{})
	}
	if len(lost) == 0 {
		return cmp.Or(a.printMessage(lost, "No block is lost."), err)
	}
	rows, advice := [][]string{{"PATH", "VERSION", "STATE", "LOST", "RANGES (OFFSET+LENGTH)"}}, ""
	for _, version := range lost {
		rows = append(rows, []string{
			version.Path, fmt.Sprint(version.Version), version.State, units.FormatSize(sumRanges(version.Ranges)),
			formatRanges(version.Ranges),
		})
		if version.HasSilentHolder {
			advice = "; " + silentHolderAdvice
		}
	}
	return cmp.Or(a.printTable(lost, rows), err, fmt.Errorf("%d versions have lost blocks: "+
		"`cowstore get --zero-lost-blocks` saves the rest of one%s", len(lost), advice))
}

func sumRanges(ranges []cowstore.Range) (byteCount int64) {
	for _, current := range ranges {
		byteCount += current.Length
	}
	return byteCount
}

func formatRanges(ranges []cowstore.Range) string {
	var texts []string
	for _, current := range ranges {
		texts = append(texts, fmt.Sprintf("%d+%d", current.Offset, current.Length))
	}
	return formatNames(texts)
}

// findLostRanges has a block server read every block of file, so that it also finds damage that no read has met yet.
// file is from tree, which is the present or a snapshot.
func (a *application) findLostRanges(
	ctx context.Context, tree source, file cowstore.FileInfo,
) (*protocol.VersionDamage, error) {
	cluster, err := a.openCluster()
	if err != nil {
		return nil, err
	}
	defer cluster.Close()
	request := &protocol.LookupRequest{Path: file.Path, Version: uint64(file.Version)}
	if tree.view != nil {
		snapshot, _ := tree.view.Snapshot()
		request = &protocol.LookupRequest{Path: file.Path, View: &protocol.View{Snapshot: snapshot.ID, Path: snapshot.Path}}
	}
	found, err := catalogclient.Call(ctx, cluster.Catalog, protocol.Lookup, request)
	if err != nil {
		return nil, err
	}
	pool, err := newSurveyPool(ctx, cluster)
	if err != nil {
		return nil, err
	}
	response, err := surveyclient.Call(ctx, pool, protocol.SurveyVersions, &protocol.SurveyVersionsRequest{
		Versions: []*protocol.VersionRoot{{Root: found.File.Root}}, Depth: protocol.CheckDepth_CHECK_DEPTH_ONE_COPY,
	})
	return append(response.GetDamaged(), nil)[0], err
}

// newZeroedError returns nil if no range was zeroed.
func newZeroedError(path string, zeroed []cowstore.Range, hasSilentHolder bool) error {
	if len(zeroed) == 0 {
		return nil
	}
	message := fmt.Sprintf("%s of %q are lost, and were written as zeros, at offset+length %s",
		units.FormatSize(sumRanges(zeroed)), path, formatRanges(zeroed))
	if hasSilentHolder {
		message += "; " + silentHolderAdvice
	}
	return errors.New(message)
}

type verificationReport struct {
	// State is "none", "running", "finished" or "canceled".
	State string `json:"state"`
	// Pass is "index" or "data".
	Pass                string `json:"pass"`
	VersionCount        int64  `json:"versions"`
	BlockCount          int64  `json:"blocks"`
	DamagedVersionCount int64  `json:"damaged_versions"`
	DegradedBlockCount  int64  `json:"degraded_blocks"`
	// TotalVersionCount and RemainingSeconds are known in the second pass.
	TotalVersionCount *int64     `json:"total_versions"`
	RemainingSeconds  *float64   `json:"remaining_seconds"`
	StartTime         *time.Time `json:"start_time"`
	Failure           string     `json:"failure,omitempty"`
}

func newVerificationReport(current *protocol.Verification) verificationReport {
	report := verificationReport{
		State: strings.ToLower(current.State.String()), Pass: "index", VersionCount: current.VersionCount,
		BlockCount: current.BlockCount, DamagedVersionCount: current.DamagedVersionCount,
		DegradedBlockCount: current.DegradedBlockCount, Failure: current.Failure,
	}
	if current.State != protocol.Verification_NONE {
		report.StartTime = new(time.Unix(0, current.StartTime).UTC().Truncate(time.Second))
	}
	if current.Depth != protocol.CheckDepth_CHECK_DEPTH_INDEX {
		report.Pass, report.TotalVersionCount = "data", new(max(current.TotalVersionCount, current.VersionCount))
	}
	if current.State != protocol.Verification_FINISHED {
		report.DamagedVersionCount = max(report.DamagedVersionCount, current.IndexDamagedVersionCount)
	}
	if current.State == protocol.Verification_RUNNING && report.TotalVersionCount != nil && current.VersionCount > 0 {
		elapsed := time.Duration(current.UpdateTime - current.PassStartTime).Seconds()
		report.RemainingSeconds = new(elapsed * float64(*report.TotalVersionCount-current.VersionCount) /
			float64(current.VersionCount))
	}
	return report
}

func (r verificationReport) formatRows() [][]string {
	if r.StartTime == nil {
		return [][]string{{"No verification has run: `cowstore verify --start` begins one."}}
	}
	pass := "1 of 2: tree nodes and indexes"
	if r.TotalVersionCount != nil {
		pass = fmt.Sprintf("2 of 2: the data of about %d versions", *r.TotalVersionCount)
	}
	rows := [][]string{
		{"Verification:", fmt.Sprintf("%s; started %s", r.State, r.StartTime.Format(time.RFC3339))},
		{"Pass:", pass},
		{"Checked:", fmt.Sprintf("%d versions, %d blocks", r.VersionCount, r.BlockCount)},
		{"Damaged:", fmt.Sprintf("%d versions", r.DamagedVersionCount)},
	}
	if r.DegradedBlockCount > 0 {
		rows = append(rows, []string{"Degraded:", fmt.Sprintf("%d blocks had fewer than three copies", r.DegradedBlockCount)})
	}
	if r.RemainingSeconds != nil {
		rows = append(rows, []string{"Time left:", units.FormatDuration(time.Duration(*r.RemainingSeconds) * time.Second)})
	}
	if r.Failure != "" {
		rows = append(rows, []string{"Retrying after:", r.Failure})
	}
	if r.DamagedVersionCount > 0 {
		rows = append(rows, []string{"  remedy:", "`cowstore verify --lost` names the files and ranges"})
	}
	return rows
}

func (a *application) printVerification(current *protocol.Verification, err error) error {
	if err != nil {
		return err
	}
	report := newVerificationReport(current)
	return a.printTable(report, report.formatRows())
}
