package space

import (
	"cmp"
	"context"
	"maps"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/surveyclient"
)

const (
	// Up to maxSampledServerCount servers draw totalSampleCount blocks, for a margin of at most 1.1% of the used bytes.
	maxSampledServerCount, totalSampleCount = 128, 8192
	samplingTimeout                         = 5 * time.Second
	// maxAttributingServerCount servers load the cluster map and read tree nodes.
	maxAttributingServerCount = 16
	// A batch has one more family for each batchGrowthDivisor earlier ones, so that the first ones finish soon.
	batchGrowthDivisor, maxBatchFamilyCount = 16, 256
	// maxRequestRootCount bounds the size of an AttributeBlocks request.
	maxRequestRootCount = 32768
)

// use is why a block is stored. The values below garbage are those of protocol.VersionState.
type use int

const (
	live     = use(protocol.VersionState_VERSION_STATE_CURRENT)
	retained = use(protocol.VersionState_VERSION_STATE_RETAINED)
	snapshot = use(protocol.VersionState_VERSION_STATE_SNAPSHOT)
	// pinned includes the uploads of open transactions.
	pinned  = use(protocol.VersionState_VERSION_STATE_PINNED)
	garbage = pinned + 1
	// otherPath is a block that the estimate's path does not keep.
	otherPath = garbage + 1
)

type sample struct {
	*protocol.BlockSample
	use use
	// isAttributed publishes use.
	isAttributed bool
}

// estimate draws stored blocks in proportion to their lengths, and finds the most permanent version that uses each. The
// catalog alone cannot tell, because it does not know which blocks versions share.
type estimate struct {
	*Service
	// Below "/", blocks without a version do not count.
	path      string
	startTime time.Duration
	// usedBytes is that of all block servers at startTime.
	usedBytes int64
	// err is set before finished is closed.
	finished chan struct{}
	err      error

	// samples is in random order, and isComplete if it has every block.
	samples    []*sample
	slackBytes float64
	isComplete bool
}

func (e *estimate) run(ctx context.Context) error {
	nodes := e.options.ListNodes()
	if err := e.drawSamples(ctx, nodes); err != nil {
		return err
	}
	return e.attributeSamples(ctx, nodes)
}

// drawSamples fails only if no server answers.
func (e *estimate) drawSamples(ctx context.Context, nodes []*protocol.NodeStatus) error {
	scheduler, random := e.options.Scheduler, rand.New(e.options.Scheduler)
	servers := slices.DeleteFunc(slices.Clone(nodes), func(node *protocol.NodeStatus) bool {
		return node.Role != protocol.BlockServerRole || !node.Up
	})
	random.Shuffle(len(servers), reflect.Swapper(servers))
	isComplete, servers := len(servers) <= maxSampledServerCount, servers[:min(len(servers), maxSampledServerCount)]
	ctx, cancel := scheduler.WithTimeout(ctx, samplingTimeout)
	defer cancel()
	responses, calls := make([]*protocol.SampleBlocksResponse, len(servers)), sched.NewGroup(scheduler, 0)
	for index, server := range servers {
		calls.Go(func() (err error) {
			request := &protocol.SampleBlocksRequest{Count: uint32(totalSampleCount / len(servers))}
			responses[index], err = protocol.SampleBlocks.Call(ctx, e.options.Caller, server.Address, request)
			return err
		})
	}
	err := calls.Wait()
	if !slices.ContainsFunc(responses, func(response *protocol.SampleBlocksResponse) bool { return response != nil }) {
		return errcode.Unavailable.Errorf("none of the %d block servers that are up has sent a sample: %v", len(servers), err)
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, response := range responses {
		e.slackBytes, isComplete = e.slackBytes+float64(response.GetSlackBytes()), isComplete && response.GetIsComplete()
		for _, drawn := range response.GetSamples() {
			e.samples = append(e.samples, &sample{BlockSample: drawn})
		}
	}
	random.Shuffle(len(e.samples), reflect.Swapper(e.samples))
	e.isComplete = isComplete
	return nil
}

// attributeSamples takes the families in the order of their first samples.
func (e *estimate) attributeSamples(ctx context.Context, nodes []*protocol.NodeStatus) error {
	var families []uint64
	samplesByFamily := map[uint64][]*sample{}
	for _, drawn := range e.samples {
		if samplesByFamily[drawn.Family] == nil {
			families = append(families, drawn.Family)
		}
		samplesByFamily[drawn.Family] = append(samplesByFamily[drawn.Family], drawn)
	}
	pool := surveyclient.NewPool(e.options.Scheduler, e.options.Caller, nodes, maxAttributingServerCount)
	calls := sched.NewGroup(e.options.Scheduler, 2*pool.CountServers())
	for start := 0; start < len(families) && calls.Err() == nil; {
		end := min(start+min(1+start/batchGrowthDivisor, maxBatchFamilyCount), len(families))
		batch := map[uint64][]*sample{}
		for ; start < end; start++ {
			batch[families[start]] = samplesByFamily[families[start]]
		}
		calls.Go(func() error { return e.attributeFamilies(ctx, pool, batch) })
	}
	return calls.Wait()
}

// rootGroup is the versions that give their blocks one use.
type rootGroup struct {
	use   use
	roots []*protocol.Root
}

func (e *estimate) attributeFamilies(
	ctx context.Context, pool *surveyclient.Pool, samplesByFamily map[uint64][]*sample,
) error {
	families, samples := slices.Sorted(maps.Keys(samplesByFamily)), []*sample{}
	for _, family := range families {
		samples = append(samples, samplesByFamily[family]...)
	}
	groups, openTransactions, err := e.groupRoots(ctx, families, samples)
	if err != nil {
		return err
	}
	pending := slices.Clone(samples)
	for len(groups) > 0 && len(pending) > 0 {
		request, rootCount := &protocol.AttributeBlocksRequest{}, 0
		for _, group := range groups {
			if rootCount += len(group.roots); rootCount > maxRequestRootCount {
				break
			}
			request.Groups = append(request.Groups, &protocol.AttributeBlocksRequest_Group{Roots: group.roots})
		}
		for _, drawn := range pending {
			request.Samples = append(request.Samples, drawn.BlockSample)
		}
		response, err := surveyclient.Call(ctx, pool, protocol.AttributeBlocks, request)
		if err != nil {
			return err
		}
		for index, groupIndex := range response.GroupIndexes {
			if int(groupIndex) < len(request.Groups) {
				pending[index].use, pending[index] = groups[groupIndex].use, nil
			}
		}
		groups, pending = groups[len(request.Groups):], slices.DeleteFunc(pending, func(s *sample) bool { return s == nil })
	}
	for _, drawn := range pending {
		if drawn.use = garbage; e.path != "/" {
			drawn.use = otherPath
		} else if _, isOpen := slices.BinarySearch(openTransactions, drawn.Transaction); isOpen {
			drawn.use = pinned
		}
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, drawn := range samples {
		drawn.isAttributed = true
	}
	return nil
}

// groupRoots returns the versions of families by state, and in each state those below the path first. It also returns
// the samples' transactions that were open when the listing began.
func (e *estimate) groupRoots(
	ctx context.Context, families []uint64, samples []*sample,
) (groups []rootGroup, openTransactions []uint64, err error) {
	request := &protocol.ListVersionRootsRequest{Families: families}
	for _, drawn := range samples {
		request.Transactions = append(request.Transactions, drawn.Transaction)
	}
	request.Transactions = slices.Compact(slices.Sorted(slices.Values(request.Transactions)))
	var inside, outside [garbage][]*protocol.Root
	for page, err := range surveyclient.ListRootPages(ctx, e.options.Catalog, request) {
		var versions []uint64
		for _, version := range page.GetVersions() {
			versions = append(versions, version.Version)
		}
		descriptions, describeError := surveyclient.DescribeVersions(ctx, e.options.Catalog, versions)
		if err = cmp.Or(err, describeError); err != nil {
			return nil, nil, err
		}
		openTransactions = append(openTransactions, page.OpenTransactions...)
		for _, version := range page.Versions {
			switch description := descriptions[version.Version]; {
			case description == nil:
			case e.path == "/" || strings.HasPrefix(description.Path+"/", e.path+"/"):
				inside[description.State] = append(inside[description.State], version.Root)
			default:
				outside[description.State] = append(outside[description.State], version.Root)
			}
		}
	}
	for use := range garbage {
		for roots := range slices.Chunk(inside[use], maxRequestRootCount) {
			groups = append(groups, rootGroup{use, roots})
		}
		for roots := range slices.Chunk(outside[use], maxRequestRootCount) {
			groups = append(groups, rootGroup{otherPath, roots})
		}
	}
	return groups, openTransactions, nil
}

// computeShares uses the samples before the first that is not attributed. Later ones would favor the small families.
// It requires the mutex.
func (e *estimate) computeShares() *protocol.SpaceShares {
	var weights [otherPath + 1]float64
	var totalWeight, attributedWeight, squaredWeight float64
	isPrefix := true
	for _, drawn := range e.samples {
		totalWeight += drawn.Weight
		if isPrefix = isPrefix && drawn.isAttributed; isPrefix {
			weights[drawn.use] += drawn.Weight
			attributedWeight, squaredWeight = attributedWeight+drawn.Weight, squaredWeight+drawn.Weight*drawn.Weight
		}
	}
	allocatedBytes := max(totalWeight+e.slackBytes, 1)
	scale := totalWeight / max(attributedWeight, 1) / allocatedBytes
	shares := &protocol.SpaceShares{
		Live: scale * weights[live], Retained: scale * weights[retained], Snapshot: scale * weights[snapshot],
		Pinned: scale * weights[pinned], Garbage: scale * weights[garbage],
		Age: int64(e.options.Scheduler.Now() - e.startTime),
	}
	if e.path == "/" {
		shares.Slack = e.slackBytes / allocatedBytes
	}
	switch {
	case isPrefix && e.isComplete:
	case attributedWeight == 0:
		shares.Margin = 1
	default:
		// That is two standard deviations of a fraction of one half.
		shares.Margin = min(math.Sqrt(squaredWeight)/attributedWeight, 1)
	}
	return shares
}
