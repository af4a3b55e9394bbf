//go:build measurements

package content

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/model/tree"
)

var farmArguments = flag.String("farm", "100 1000 32 1 384",
	"run TestFarmRates with `\"SERVERS CLIENTS BLOCKS START_SECONDS RELAY_CACHE_MIB\"`")

// TestFarmRates is a benchmark in virtual time.
func TestFarmRates(t *testing.T) {
	var f farm
	_, err := fmt.Sscan(*farmArguments, &f.serverCount, &f.clientCount, &f.blockCount, &f.startPeriod, &f.relayCacheSize)
	require.NoError(t, err)
	f.startPeriod *= time.Second
	f.relayCacheSize <<= 20
	result := f.measure(t)
	t.Logf("alone %s; in the farm: median %s, slowest %s, %d failed; the disks read the file %.2f times",
		result.aloneTime, result.medianTime, result.maxTime, result.failureCount, result.diskReadFactor)
}

// TestReadRates is a benchmark in virtual time, which package synctest offers only to tests. It needs 3 GB.
func TestReadRates(t *testing.T) {
	const roundTrip = 200 * time.Microsecond
	runOnHardDisks(t, 36, func(t *testing.T, h *harness) {
		file := h.storeFile(studioBlockSize, 80)
		for _, slotCount := range []int{256, 1024} {
			client, _ := h.connectOverLink(10e9, roundTrip)
			rate := h.measureScan(client, file.Root, file.repeatBlocks(slotCount))
			t.Logf("36 disks, 10 Gbit/s, %d MiB: %.0f MB/s", 4*slotCount, rate)
		}
	})
	runOnHardDisks(t, 6, func(t *testing.T, h *harness) {
		file := h.storeFile(studioBlockSize, 64)
		for _, link := range []struct {
			bitsPerSecond float64
			roundTrip     time.Duration
		}{{1e9, roundTrip}, {1e9, 50 * time.Millisecond}, {100e6, 20 * time.Millisecond}, {10e6, 50 * time.Millisecond}} {
			client, _ := h.connectOverLink(link.bitsPerSecond, link.roundTrip)
			rate := h.measureScan(client, file.Root, file.repeatBlocks(64))
			t.Logf("6 disks, %.0f Mbit/s, %s: %.0f%%", link.bitsPerSecond/1e6, link.roundTrip, rate*8e8/link.bitsPerSecond)
		}
		for patchCount := range 4 {
			client, _ := h.connectOverLink(10e9, roundTrip)
			rate := h.measureScan(client, file.Root, h.patchSlots(file, 512, patchCount))
			t.Logf("6 disks, 10 Gbit/s, %d blocks in each slot: %.0f MB/s", patchCount+1, rate)
		}
	})
	runOnHardDisks(t, 6, func(t *testing.T, h *harness) {
		t.Logf("6 disks: %.0f scattered reads/s", h.measureScatteredReads(h.storeFile(studioBlockSize, 64)))
	})
}

// TestAgedReadRates reads a file that the production writer has patched at random offsets.
func TestAgedReadRates(t *testing.T) {
	const slotCount, patchLength, patchesPerCommit = 64, 16 << 10, 4
	runOnHardDisks(t, 6, func(t *testing.T, h *harness) {
		file, random := h.storeFile(studioBlockSize, slotCount), rand.New(h.random)
		root, initial := file.Encode(), h.blocks.Statistics()
		for patchesPerSlot := range 9 {
			var slots []tree.Slot
			seekCount := 0
			for entry, err := range h.openReader(root).tree.Entries(ctx, 0) {
				require.NoError(t, err)
				slots, seekCount = append(slots, entry.Slot), seekCount+len(tree.GroupByBlock(entry.Slot.ListSlices()))
			}
			client, _ := h.connectOverLink(10e9, 200*time.Microsecond)
			t.Logf("%d patches and %.2f blocks in a slot, %d MiB uploaded: %.0f MB/s",
				patchesPerSlot, float64(seekCount)/slotCount, (h.blocks.Statistics().UploadedBytes-initial.UploadedBytes)>>20,
				h.measureScan(client, file.Root, slices.Repeat(slots, 4)))
			for range slotCount / patchesPerCommit {
				extents := make([]Extent, patchesPerCommit)
				for i := range extents {
					extents[i] = Extent{random.Int64N(file.Size - patchLength), patchLength}
				}
				root = h.writeExtents(root, extents...)
			}
		}
	})
}
