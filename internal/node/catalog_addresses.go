package node

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/timbrel-animation/cowstore/internal/base/atomicfile"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/blockserver/witness"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/consensuspb"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
	"github.com/timbrel-animation/cowstore/internal/network/config"
)

// catalogAddressFileName names a file in each store's directory that has one catalog address on each line. It lets a
// block server find the catalog after a restart, when the replicas in its configuration have all been replaced.
const catalogAddressFileName = "CATALOGS"

const (
	membershipPollInterval = 500 * time.Millisecond
	addressSaveInterval    = 250 * time.Millisecond
)

func loadCatalogAddresses(node config.BlockServer) []string {
	var paths []string
	for _, configured := range node.Stores {
		paths = append(paths, filepath.Join(configured.Directory, catalogAddressFileName))
	}
	return mergeCatalogAddresses(paths, node.Catalogs)
}

// mergeCatalogAddresses returns the addresses that are saved at paths, then the configured ones. It skips what is
// unreadable.
func mergeCatalogAddresses(paths, configured []string) (addresses []string) {
	var candidates []string
	for _, path := range paths {
		content, _ := os.ReadFile(path)
		candidates = append(candidates, strings.Fields(string(content))...)
	}
	for _, address := range append(candidates, configured...) {
		if config.ValidateAddress("catalogs", address) == nil && !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

// followCatalog keeps client's addresses current, and saved in each of directories, until ctx ends.
func followCatalog(ctx context.Context, client *catalogclient.Client, directories []string) {
	var savers sync.WaitGroup
	defer savers.Wait()
	for _, directory := range directories {
		savers.Go(func() { runAddressSaver(ctx, client, filepath.Join(directory, catalogAddressFileName)) })
	}
	client.FollowMembership(ctx, membershipPollInterval)
}

// followWitness returns a handler of protocol.SyncWitness that gives client the members of each new record. A server
// thus finds a catalog that was restored on other machines, or whose replicas were all replaced during its absence.
func followWitness(
	client *catalogclient.Client, local *witness.Witness,
) func(context.Context, *protocol.SyncWitnessRequest) (*protocol.WitnessState, error) {
	var mutex sync.Mutex
	var known *consensuspb.Membership
	return func(ctx context.Context, request *protocol.SyncWitnessRequest) (*protocol.WitnessState, error) {
		mutex.Lock()
		if newest, err := known.SelectNewest(request.Record); err == nil && newest != known {
			known = newest
			for _, member := range newest.Members {
				client.AddAddress(member.Address)
			}
		}
		mutex.Unlock()
		return local.Sync(ctx, request)
	}
}

func runAddressSaver(ctx context.Context, client *catalogclient.Client, path string) {
	saved, warning := client.ListAddresses(), rate.Sometimes{Interval: time.Hour}
	for isRunning := true; isRunning; {
		isRunning = sched.Sleep(ctx, sched.System, addressSaveInterval) == nil
		addresses := client.ListAddresses()
		if slices.Equal(addresses, saved) {
			continue
		}
		err := atomicfile.Save(path, func(output io.Writer) error {
			_, err := fmt.Fprintln(output, strings.Join(addresses, "\n"))
			return err
		})
		if err == nil {
			saved = addresses
		} else {
			warning.Do(func() { slog.Warn("save catalog addresses", "path", path, "error", err) })
		}
	}
}
