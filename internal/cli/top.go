package cli

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/connection"
)

const (
	maxListedLoads = 20
	maxTopDuration = time.Minute
	// requestCostBytes ranks requests beside bytes: a hard disk transfers that much in the time of a seek.
	requestCostBytes = 1e6
)

type loadReport struct {
	Name                  string  `json:"name"`
	RequestsPerSecond     float64 `json:"requests_per_s"`
	ReadBytesPerSecond    float64 `json:"read_bytes_per_s"`
	WrittenBytesPerSecond float64 `json:"written_bytes_per_s"`
}

func (r loadReport) computeCost() float64 {
	return r.RequestsPerSecond*requestCostBytes + r.ReadBytesPerSecond + r.WrittenBytesPerSecond
}

func newTopCommand(app *application) *cobra.Command {
	var grouping string
	duration := 2 * time.Second
	command := &cobra.Command{
		Use:   "top",
		Short: "Name the users or hosts that cause the load",
		Long: "Have every node count its clients' requests and bytes for a moment, and list the busiest users or hosts.\n" +
			"Bytes count one copy. For the order, a request weighs as much as 1 MB.",
		Args: cobra.NoArgs,
		PreRunE: func(*cobra.Command, []string) error {
			if grouping != "user" && grouping != "host" {
				return newUsageError("--by=%q must be user or host", grouping)
			} else if duration == 0 || duration > maxTopDuration {
				return newUsageError("--duration must be above 0 and at most 1m")
			}
			return nil
		},
		RunE: app.withCluster(func(ctx context.Context, cluster *connection.Connection, _ []string) error {
			loads, err := app.measureLoads(ctx, cluster, duration)
			if err != nil {
				return err
			}
			reports := groupLoads(loads, grouping == "host")
			rows := [][]string{{"NAME", "REQUESTS/S", "READ", "WRITTEN"}}
			for _, report := range reports[:min(len(reports), maxListedLoads)] {
				rows = append(rows, []string{
					report.Name, fmt.Sprintf("%.1f", report.RequestsPerSecond),
					formatByteRate(int64(report.ReadBytesPerSecond)), formatByteRate(int64(report.WrittenBytesPerSecond)),
				})
			}
			if len(reports) > maxListedLoads {
				rows = append(rows, []string{fmt.Sprintf("and %d more, which --json lists", len(reports)-maxListedLoads)})
			}
			return app.printTable(reports, rows)
		}),
	}
	command.Flags().StringVar(&grouping, "by", "user", "group by `user|host`")
	command.Flags().Var((*durationFlag)(&duration), "duration", "how long to count")
	return command
}

// measureLoads asks the nodes that are up, and warns of those that do not answer.
func (a *application) measureLoads(
	ctx context.Context, cluster *connection.Connection, duration time.Duration,
) (loads []*protocol.ClientLoad, err error) {
	status, err := cluster.GetStatus(ctx)
	if err != nil {
		return nil, err
	} else if status.Leader == "" {
		fmt.Fprintln(a.stderr, "warning: only the catalog replicas are counted: no leader has listed the other nodes")
	}
	callContext, cancel := context.WithTimeout(ctx, duration+min(a.timeout, maxServerQueryTimeout))
	defer cancel()
	nodes := slices.DeleteFunc(status.Nodes, func(node *protocol.NodeStatus) bool { return !node.Up })
	lists, failures := make([]*protocol.ClientLoadList, len(nodes)), make([]error, len(nodes))
	var calls sync.WaitGroup
	for index, node := range nodes {
		calls.Go(func() {
			request := &protocol.MeasureLoadRequest{Duration: int64(duration)}
			lists[index], failures[index] = protocol.GetClientLoad.Call(callContext, cluster.Caller, node.Address, request)
		})
	}
	calls.Wait()
	var silentNames []string
	for index, node := range nodes {
		if loads = append(loads, lists[index].GetLoads()...); failures[index] != nil {
			silentNames = append(silentNames, node.Name)
		}
	}
	if err = cmp.Or(failures...); len(silentNames) == len(nodes) || errcode.Classify(err) == errcode.PermissionDenied {
		return nil, err
	} else if err != nil {
		fmt.Fprintln(a.stderr, escapeText(fmt.Sprintf("warning: %s are not counted: %s", formatNames(silentNames), err)))
	}
	return loads, ctx.Err()
}

// groupLoads returns the busiest first.
func groupLoads(loads []*protocol.ClientLoad, isByHost bool) []loadReport {
	sums := map[string]loadReport{}
	for _, load := range loads {
		name := load.User
		if isByHost {
			name = load.Host
		}
		sum := sums[name]
		sums[name] = loadReport{
			name, sum.RequestsPerSecond + load.RequestsPerSecond, sum.ReadBytesPerSecond + load.ReadBytesPerSecond,
			sum.WrittenBytesPerSecond + load.WrittenBytesPerSecond,
		}
	}
	reports := slices.AppendSeq([]loadReport{}, maps.Values(sums))
	slices.SortFunc(reports, func(a, b loadReport) int {
		return cmp.Or(cmp.Compare(b.computeCost(), a.computeCost()), cmp.Compare(a.Name, b.Name))
	})
	return reports
}
