package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/units"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
	"github.com/timbrel-animation/cowstore/internal/network/surveyclient"
)

// A listing of all leases has maxListedPinCount pins of each, and asks for those of leaseBatchSize leases at a time.
const maxListedPinCount, leaseBatchSize = 3, 256

type pinReport struct {
	Path    string `json:"path"`
	Version uint64 `json:"version"`
	Size    int64  `json:"size"`
	// State is "pinned" if nothing else keeps the version.
	State string `json:"state"`
}

func (p pinReport) String() string {
	return fmt.Sprintf("%s (version %d, %s, %s)",
		cmp.Or(p.Path, "a deleted file"), p.Version, units.FormatSize(p.Size), p.State)
}

func selectLease(leases []*protocol.LeaseInfo, idText string) ([]*protocol.LeaseInfo, error) {
	id, err := parseLeaseID(idText)
	leases = slices.DeleteFunc(leases, func(lease *protocol.LeaseInfo) bool { return lease.Lease != id })
	if err == nil && len(leases) == 0 {
		err = errcode.NotFound.Errorf("lease %d does not exist: `cowstore lease ls` lists them", id)
	}
	return leases, err
}

// fetchPins returns the oldest maxCount pinned versions of each lease, or all if that is 0. It omits pinned snapshots.
func fetchPins(
	ctx context.Context, catalog *catalogclient.Client, leases []*protocol.LeaseInfo, maxCount uint32,
) (map[uint64][]pinReport, error) {
	var ids []uint64
	for _, lease := range leases {
		if lease.PinnedVersionCount > 0 {
			ids = append(ids, lease.Lease)
		}
	}
	reports := map[uint64][]pinReport{}
	for batch := range slices.Chunk(ids, leaseBatchSize) {
		request := &protocol.ListPinsRequest{Leases: batch, MaxCount: maxCount}
		list, err := catalogclient.CallFollower(ctx, catalog, protocol.ListPins, request)
		var versions []uint64
		for _, pins := range list.GetPins() {
			versions = append(versions, pins.Versions...)
		}
		descriptions, describeError := surveyclient.DescribeVersions(ctx, catalog, versions)
		if err = cmp.Or(err, describeError); err != nil {
			return nil, err
		}
		for index, pins := range list.Pins {
			for _, version := range pins.Versions {
				if found := descriptions[version]; found != nil {
					reports[batch[index]] = append(reports[batch[index]],
						pinReport{found.Path, version, found.Size, surveyclient.FormatVersionState(found.State)})
				}
			}
		}
	}
	return reports, nil
}
