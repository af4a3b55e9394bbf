package repair

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/blockserver/diskqueue"
	"github.com/timbrel-animation/cowstore/internal/blockserver/keepalive"
	"github.com/timbrel-animation/cowstore/internal/blockserver/storeset"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/settings"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

const (
	// initialHeartbeatInterval applies until the leader has sent its own.
	initialHeartbeatInterval = 250 * time.Millisecond
	// minHeartbeatGap bounds the rate of early heartbeats.
	minHeartbeatGap = 20 * time.Millisecond
	// maxSizeReportCount bounds the reports per heartbeat that changed only in size. Under load all of them do, and the
	// leader of 1,200 servers would receive 900,000 a second.
	maxSizeReportCount = 32
)

// heartbeatLoop is the state of the goroutine that exchanges reports for assignments with the catalog leader.
type heartbeatLoop struct {
	*Service
	tasks                                      *sched.Group
	incarnation, session, sequence, mapVersion uint64
	down                                       downPeers
	// replicas are those of all stores, in order of creation.
	replicas    []*replica
	assignments map[*replica]*protocol.PartitionAssignment
	// acknowledged has the reports that the leader is known to hold.
	acknowledged map[*replica]report
	// sizeCursor is the index in replicas at which the search for size reports resumes.
	sizeCursor int
	// acknowledgement is nil while the next heartbeat must be sent. viewVersion is that of its response.
	acknowledgement *acknowledgement
	viewVersion     uint64
}

func newHeartbeatLoop(service *Service, tasks *sched.Group) *heartbeatLoop {
	return &heartbeatLoop{
		Service: service, tasks: tasks, incarnation: service.options.Scheduler.Uint64(),
		assignments: map[*replica]*protocol.PartitionAssignment{}, acknowledged: map[*replica]report{},
	}
}

func (h *heartbeatLoop) run(ctx context.Context) {
	var previousCode errcode.Code
	for ctx.Err() == nil {
		err := h.runStep(ctx)
		if code := errcode.Classify(err); code != previousCode && ctx.Err() == nil {
			if previousCode = code; err != nil {
				h.options.Logger.Warn("heartbeat failed", "error", err)
			}
		}
		_, interval := h.getSettings()
		start := h.options.Scheduler.Now()
		if h.options.Scheduler.Wait(ctx, h.heartbeatRequested, interval) {
			h.acknowledgement = nil
			_ = sched.Sleep(ctx, h.options.Scheduler, start+minHeartbeatGap-h.options.Scheduler.Now()) // The loop tests ctx.
		}
	}
}

// startReplica returns the replica of partition on localStore, first starting its goroutine if it has none.
func (h *heartbeatLoop) startReplica(localStore *managedStore, partition block.PartitionID) *replica {
	if existing := localStore.replicas[partition]; existing != nil {
		return existing
	}
	started := &replica{service: h.Service, store: localStore, partition: partition, wakeup: sched.NewSignal()}
	h.mutex.Lock()
	localStore.replicas[partition] = started
	h.mutex.Unlock()
	h.replicas = append(h.replicas, started)
	localStore.startTask(started.run)
	return started
}

// runStep sends a heartbeat if one is due, and lets keepalives continue only while the leader knows the server's state.
func (h *heartbeatLoop) runStep(ctx context.Context) (err error) {
	h.followStoreSet(ctx)
	request := h.buildRequest()
	changed := h.addReports(request)
	difference := h.acknowledgement.compareRequest(request)
	if difference == urgentChange || h.isHeartbeatDue(request, difference) {
		request.IsUrgent = request.IsUrgent || h.acknowledgement != nil && difference == urgentChange
		err = h.sendHeartbeat(ctx, request, changed)
	}
	if h.acknowledgement == nil || h.acknowledgement.pacedInterval == 0 {
		h.keepalives.Suspend()
		return err
	}
	_, interval := h.getSettings()
	h.keepalives.Renew(keepalive.Session{
		Token: h.session, MapVersion: h.mapVersion, ViewVersion: h.viewVersion, Interval: interval,
	})
	return nil
}

// sendHeartbeat sends request, which has the reports of sent. They stop counting as acknowledged, because the leader
// may apply the request although the response is lost.
func (h *heartbeatLoop) sendHeartbeat(
	ctx context.Context, request *protocol.ServerHeartbeatRequest, sent map[*replica]report,
) error {
	var highestRevision uint64
	for _, localStore := range h.listStores() {
		highestRevision = max(highestRevision, localStore.GetRevision())
	}
	for replica := range sent {
		delete(h.acknowledged, replica)
	}
	h.acknowledgement = nil
	sentAt := h.options.Scheduler.Now()
	response, err := catalogclient.Call(ctx, h.options.Catalog, protocol.SendServerHeartbeat, request)
	switch {
	case err != nil:
		return err
	case len(response.RefusedStores) > 0:
		h.withdrawRefusedStores(response)
		return nil
	case response.Revision < highestRevision:
		return errcode.Conflict.Errorf(
			"the catalog is at revision=%d, and this server has seen revision=%d: ignoring its cluster map",
			response.Revision, highestRevision)
	case response.Session != h.session:
		h.session = response.Session
		h.requestWholeMap()
		h.heartbeatRequested.Notify()
		return nil
	}
	if err := feature.Decode(response.FeatureLevel).CheckMinimum(); err != nil {
		return err
	}
	maps.Copy(h.acknowledged, sent)
	h.updateStores(ctx, response)
	h.applySettings(response)
	h.setCopyLimit(response.IsRepairPaused, response.RepairBytesPerSecond)
	h.applyMap(response)
	h.viewVersion = response.ViewVersion
	h.acknowledgement = &acknowledgement{request, sentAt, time.Duration(response.PacedInterval)}
	h.keepalives.RecordDirectAnswer(sentAt)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.recordContact(sentAt)
	h.heartbeatAnswerTime = h.options.Scheduler.Now()
	return nil
}

// requestWholeMap makes the next heartbeat send every report and receive every assignment.
func (h *heartbeatLoop) requestWholeMap() {
	h.mapVersion = 0
	clear(h.acknowledged)
}

func (h *heartbeatLoop) withdrawRefusedStores(response *protocol.ServerHeartbeatResponse) {
	for _, localStore := range h.listStores() {
		id := uint64(localStore.ID())
		if slices.Contains(response.DisplacedStores, id) && h.options.ReplaceStoreID != nil {
			h.options.ReplaceStoreID(localStore.ID())
		} else if reason, isRefused := response.RefusedStores[id]; isRefused {
			localStore.TakeOffline(errors.New(reason))
		}
	}
	h.heartbeatRequested.Notify()
}

func (h *heartbeatLoop) buildRequest() *protocol.ServerHeartbeatRequest {
	h.sequence++
	options := &h.options
	registration := &protocol.ServerRegistration{
		Name: options.Name, Address: options.Address, Machine: options.Machine, Rack: options.Rack,
	}
	request := &protocol.ServerHeartbeatRequest{
		Incarnation:          h.incarnation,
		Session:              h.session,
		Sequence:             h.sequence,
		MapVersion:           h.mapVersion,
		Registration:         registration,
		AcceptsRefusedStores: true,
		SupportsKeepalives:   true,
		IncompletePartitions: h.listLossQueries(),
	}
	for _, entry := range options.Stores.ListEntries() {
		if entry.HasFailed() {
			request.StoreErrors = append(request.StoreErrors, errcode.Convert(entry.CheckOnline()).Message)
			request.FailedDirectories = append(request.FailedDirectories, entry.Directory)
			if entry.Store != nil && options.ObserveStoreFailure != nil {
				options.ObserveStoreFailure()
			}
			continue
		}
		registration.Stores = append(registration.Stores,
			&protocol.ServerRegistration_Store{Id: uint64(entry.ID), BootId: entry.BootID})
		request.Usage = append(request.Usage, h.buildUsage(entry))
	}
	return request
}

func (h *heartbeatLoop) buildUsage(entry storeset.Entry) *protocol.StoreUsage {
	result := &protocol.StoreUsage{Store: uint64(entry.ID), Directory: entry.Directory}
	if h.mapVersion == 0 {
		result.BootHistory = entry.BootHistory
	}
	localStore, err := h.findStore(result.Store)
	if err != nil {
		result.OpeningTime = int64(max(h.options.Scheduler.Now()-entry.StartTime, 1))
		return result
	}
	usage := localStore.Usage()
	result.CapacityBytes, result.UsedBytes, result.FreeBytes = usage.CapacityBytes, usage.AllocatedBytes, usage.FreeBytes
	if usage.IsFull {
		result.FreeBytes = 0
	}
	result.PutLatency, result.MinPutLatency = localStore.putLatency.takeReport()
	current, _ := h.getSettings()
	blockCost := diskqueue.Cost{Seeks: 1, Bytes: int64(current.BlockSize)}
	result.Device, result.ServiceTime = usage.Device, int64(localStore.GetQueue().EstimateServiceTime(blockCost))
	return result
}

// addReports adds the reports that differ from the acknowledged ones, and returns them.
func (h *heartbeatLoop) addReports(request *protocol.ServerHeartbeatRequest) map[*replica]report {
	sent := map[*replica]report{}
	sizeReportCount := 0
	first := h.sizeCursor
	for offset := range h.replicas {
		index := (first + offset) % len(h.replicas)
		replica := h.replicas[index]
		current := replica.pollReport()
		previous, isKnown := h.acknowledged[replica]
		switch {
		case !isKnown || current.condition != previous.condition:
			request.IsUrgent = true
		case current != previous && sizeReportCount < maxSizeReportCount:
			sizeReportCount++
			h.sizeCursor = index + 1
		default:
			continue
		}
		sent[replica] = current
		request.Reports = append(request.Reports, current.encode(replica))
	}
	return sent
}

func (h *heartbeatLoop) applySettings(response *protocol.ServerHeartbeatResponse) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	previous := h.settings
	h.settings, h.heartbeatInterval = settings.Decode(response.Settings), time.Duration(response.HeartbeatInterval)
	h.lostBlockPartitions, h.relayAddresses = response.LostBlockPartitions, response.RelayAddresses
	if h.settings != previous {
		for _, localStore := range h.listStores() {
			localStore.settingsChanged.Notify()
		}
	}
}

func (h *heartbeatLoop) applyMap(response *protocol.ServerHeartbeatResponse) {
	isComplete := h.mapVersion == 0
	h.mapVersion = response.MapVersion
	down := downPeers{response.DownServers, response.DownStores, response.FaultyServers}
	if isComplete {
		clear(h.assignments)
	} else if len(response.Assignments) == 0 && h.down.equals(down) {
		return
	}
	h.down = down
	for _, assignment := range response.Assignments {
		if localStore, err := h.findStore(assignment.Store); err == nil {
			h.assignments[h.startReplica(localStore, block.PartitionID(assignment.Partition))] = assignment
		}
	}
	h.updatePeerAddresses()
	for _, replica := range h.replicas {
		replica.setTarget(newTarget(h.assignments[replica], h.down))
	}
	for _, localStore := range h.listStores() {
		localStore.hasMap.Store(true)
	}
}
