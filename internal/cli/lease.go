package cli

import (
	"context"
	"fmt"
	"strconv"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/base/units"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
	"github.com/timbrel-animation/cowstore/internal/network/connection"
)

const (
	serverQueryConcurrency = 64
	maxServerQueryTimeout  = 10 * time.Second
)

type leaseReport struct {
	ID               uint64 `json:"id"`
	User             string `json:"user"`
	Host             string `json:"host"`
	UncommittedBytes int64  `json:"uncommitted_bytes"`
	PinnedVersions   uint64 `json:"pinned_versions"`
	// Pins are the oldest of those versions, or all of them if only this lease is listed.
	Pins []pinReport `json:"pins"`
}

func newLeaseCommand(app *application) *cobra.Command {
	list := &cobra.Command{
		Use:   "ls [ID]",
		Short: "List the clients' leases with their uncommitted bytes and oldest pins, or every pin of one",
		Args:  cobra.MaximumNArgs(1),
		RunE:  app.withCluster(app.listLeases),
	}
	end := &cobra.Command{
		Use:   "end ID",
		Short: "End a lease, which aborts its transactions and releases what it holds",
		Args:  cobra.ExactArgs(1),
		RunE:  app.withCluster(app.endLease),
	}
	return newGroupCommand("lease", "List and end the leases of clients", list, end)
}

func parseLeaseID(text string) (uint64, error) {
	id, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, newUsageError("ID=%q is not a number from `cowstore lease ls`", text)
	}
	return id, nil
}

func (a *application) endLease(ctx context.Context, cluster *connection.Connection, arguments []string) error {
	id, err := parseLeaseID(arguments[0])
	if err != nil {
		return err
	}
	request := &protocol.ReleaseLeaseRequest{Lease: id}
	if _, err := catalogclient.CallMutation(ctx, cluster.Catalog, protocol.EndLease, request); err != nil {
		return err
	}
	return a.printMessage(map[string]uint64{"id": id}, "Ended lease %d.", id)
}

func (a *application) listLeases(ctx context.Context, cluster *connection.Connection, arguments []string) error {
	leases, err := fetchLeases(ctx, cluster.Catalog)
	maxPinCount := uint32(maxListedPinCount)
	if err == nil && len(arguments) > 0 {
		leases, err = selectLease(leases, arguments[0])
		maxPinCount = 0
	}
	if err != nil {
		return err
	}
	pins, err := fetchPins(ctx, cluster.Catalog, leases, maxPinCount)
	if err != nil {
		fmt.Fprintf(a.stderr, "warning: the pins are not listed: %s\n", escapeText(err.Error()))
	}
	storedBytes, err := a.sumUncommittedBytes(ctx, cluster)
	if err != nil {
		return err
	}
	reports := []leaseReport{}
	rows := [][]string{{"ID", "USER", "HOST", "UNCOMMITTED", "PINNED", "OLDEST PIN"}}
	for _, lease := range leases {
		report := leaseReport{
			ID: lease.Lease, User: lease.User, Host: lease.Client.GetHost(),
			UncommittedBytes: storedBytes[lease.Lease] / block.ReplicaCount, PinnedVersions: lease.PinnedVersionCount,
			Pins: append([]pinReport{}, pins[lease.Lease]...),
		}
		reports = append(reports, report)
		rows = append(rows, []string{
			fmt.Sprint(report.ID), report.User, report.Host, units.FormatSize(report.UncommittedBytes),
			fmt.Sprint(report.PinnedVersions), "",
		})
		for index, pin := range report.Pins {
			if index == 0 {
				rows[len(rows)-1][5] = pin.String()
			} else if maxPinCount == 0 {
				rows = append(rows, []string{"", "", "", "", "", pin.String()})
			}
		}
	}
	return a.printTable(reports, rows)
}

func fetchLeases(ctx context.Context, catalog *catalogclient.Client) (leases []*protocol.LeaseInfo, err error) {
	request := &protocol.ListLeasesRequest{}
	for {
		page, err := catalogclient.Call(ctx, catalog, protocol.ListLeases, request)
		if err != nil || len(page.Leases) == 0 {
			return leases, err
		}
		leases = append(leases, page.Leases...)
		request.FirstLease = leases[len(leases)-1].Lease + 1
	}
}

// sumUncommittedBytes returns the bytes of all replicas by lease. It warns of each server that it cannot count.
func (a *application) sumUncommittedBytes(
	ctx context.Context, cluster *connection.Connection,
) (map[uint64]int64, error) {
	list, err := catalogclient.Call(ctx, cluster.Catalog, protocol.ListServers, &protocol.Empty{})
	if err != nil {
		return nil, err
	}
	var mutex sync.Mutex
	sums := map[uint64]int64{}
	printWarning := func(server *protocol.ServerInfo, cause string) {
		mutex.Lock()
		defer mutex.Unlock()
		fmt.Fprintf(a.stderr, "warning: the uploads on block server %q are not counted: %s\n",
			server.Registration.Name, escapeText(cause))
	}
	group := sched.NewGroup(sched.System, serverQueryConcurrency)
	for _, server := range list.Servers {
		if !server.Up {
			if server.MemberCount+server.FormerMemberCount > 0 {
				printWarning(server, "the catalog leader has no recent heartbeat from it")
			}
			continue
		}
		group.Go(func() error {
			callContext, cancel := context.WithTimeout(ctx, min(a.timeout, maxServerQueryTimeout))
			defer cancel()
			address := server.Registration.Address
			response, err := protocol.GetUncommittedBytes.Call(callContext, cluster.Caller, address, &protocol.Empty{})
			if err != nil {
				printWarning(server, err.Error())
			}
			mutex.Lock()
			defer mutex.Unlock()
			for lease, byteCount := range response.GetBytesByLease() {
				sums[lease] += byteCount
			}
			return ctx.Err()
		})
	}
	return sums, group.Wait()
}
