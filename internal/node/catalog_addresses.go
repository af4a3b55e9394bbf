package node

import (
	"context"
	"errors"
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
	// addressSaveInterval repeats a save that has failed, and covers the addresses that a witness record has added.
	addressSaveInterval = 20 * time.Second
)

func loadCatalogAddresses(node config.BlockServer) []string {
	var directories []string
	for _, configured := range node.Stores {
		directories = append(directories, configured.Directory)
	}
	return mergeCatalogAddresses(listAddressPaths(directories), node.Catalogs)
}

func listAddressPaths(directories []string) (paths []string) {
	for _, directory := range directories {
		paths = append(paths, filepath.Join(directory, catalogAddressFileName))
	}
	return paths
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

// saveCatalogAddresses keeps the addresses of client, which follows the membership, saved at each of paths until ctx
// ends. A disk that hangs delays only its own file.
func saveCatalogAddresses(ctx context.Context, client *catalogclient.Client, paths ...string) {
	var savers sync.WaitGroup
	defer savers.Wait()
	var signals []sched.Signal
	for _, path := range paths {
		changed := sched.NewSignal()
		signals = append(signals, changed)
		savers.Go(func() { runAddressSaver(ctx, client, path, changed) })
	}
	for client.WaitForMembership(ctx) {
		for _, changed := range signals {
			changed.Notify()
		}
	}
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

func runAddressSaver(ctx context.Context, client *catalogclient.Client, path string, changed sched.Signal) {
	saved, warning := mergeCatalogAddresses([]string{path}, nil), rate.Sometimes{Interval: time.Hour}
	for ctx.Err() == nil {
		sched.System.Wait(ctx, changed, addressSaveInterval)
		addresses := client.ListAddresses()
		if slices.Equal(addresses, saved) || errors.Is(context.Cause(ctx), errDirectoriesChanged) {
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
