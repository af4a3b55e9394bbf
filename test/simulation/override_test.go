package simulation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/catalog/gc"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

// overrideTimeout bounds one trust-disk command.
const overrideTimeout = 10 * time.Minute

// superviseCatalog is the operator who runs trust-disk when the catalog has stopped, but only if R14 lets it wait. From
// every other fault, it must recover unattended.
func (s *simulation) superviseCatalog() {
	log, isIncomplete := s.oracle.log, false
	for {
		s.control.Sleep(operatorInterval)
		if s.Now() < s.faultDeadline && (len(s.catalogs[0].oldDisks) == 0 || s.DrawBool(0.03)) {
			s.saveOldDisks()
		}
		hasStopped := s.Now()-log.entries[log.lastIndex].applyTime > operatorInterval
		mayWait := isIncomplete || s.mayNeedOverride && s.hasCatalogDamage() || s.hasLostWitnessMajority()
		isReserved := slices.ContainsFunc(s.catalogs, func(catalog *catalogHost) bool { return catalog.isReserved })
		if hasStopped && mayWait && !isReserved {
			isIncomplete = s.trustDisk(s.findHighestMember(nil)) != nil
		}
	}
}

// hasLostWitnessMajority reports whether half of the witnesses have been shut down or have lost their record. An
// interrupted trust-disk may have stored a newer list of witnesses than the log has.
func (s *simulation) hasLostWitnessMajority() bool {
	membership, hasRecord := s.oracle.log.membership, map[string]bool{}
	for _, server := range s.blockServers {
		if len(server.disks) > 0 {
			record := mustSucceed(server.witness.Sync(context.Background(), &protocol.SyncWitnessRequest{})).Record
			membership, hasRecord[server.name] = mustSucceed(membership.SelectNewest(record)), record != nil
		}
	}
	return len(membership.ListMissingWitnesses(func(name string) bool { return hasRecord[name] })) > 0
}

// isExplainedByShutDownServers reports whether err asks for --force because of block servers that no longer exist.
func (s *simulation) isExplainedByShutDownServers(err error) bool {
	var silentCount int
	_, scanError := fmt.Sscanf(fmt.Sprint(err), "%d of the catalog's", &silentCount)
	shutDownCount := countMatches(s.blockServers, func(server *blockServer) bool { return len(server.disks) == 0 })
	stoppedCount := countMatches(s.blockServers, func(server *blockServer) bool { return !server.process.IsRunning() })
	return scanError == nil && silentCount <= shutDownCount && stoppedCount == shutDownCount && len(s.network.Rules) == 0
}

// trustDisk follows the documented procedure: every other replica either answers or is powered off.
func (s *simulation) trustDisk(target *catalogHost) error {
	isAlone := len(s.network.Rules) > 0 || s.DrawBool(0.5)
	for _, catalog := range s.catalogs {
		if catalog.isReserved = true; isAlone && catalog != target {
			catalog.cutPower()
		}
	}
	ctx, cancel := s.control.WithTimeout(context.Background(), overrideTimeout)
	defer cancel()
	// The command waits 5 s for silent replicas. With ticks that grow, overrideTimeout is only 3 s of the cores' time.
	s.control.Go(func() {
		for ctx.Err() == nil {
			s.clock.accelerateTicks()
			s.control.Wait(ctx, nil, time.Minute)
		}
	})
	caller, _ := s.connectProcess(s.control, rpc.RoleAdmin)
	request := &protocol.CatalogReplicaRequest{Name: target.name, Force: s.hasLostWitnessMajority()}
	_, err := protocol.TrustCatalogDisk.Call(ctx, caller, target.name, request)
	if s.isExplainedByShutDownServers(err) {
		request.Force = true
		_, err = protocol.TrustCatalogDisk.Call(ctx, caller, target.name, request)
	}
	s.logf("trust-disk %v: error=%v", request, err)
	if err == nil {
		s.overrideTime = s.Now()
	}
	if errors.Is(err, errcode.NoResponse) || errors.Is(err, errcode.OutcomeUnknown) {
		// The command must not continue once faults affect the replicas again.
		target.killProcess()
		target.startProcess()
	}
	for _, catalog := range s.catalogs {
		if catalog.isReserved = false; catalog != target {
			catalog.damageIndex = s.oracle.log.lastIndex
		}
		if !catalog.process.IsRunning() {
			catalog.startProcess()
		}
	}
	if readReference(s.oracle.reference, gc.IsRestorePending) {
		s.control.Go(s.resumeCollection)
	}
	return err
}

// resumeCollection ends a restore. The guide requires every block server to run first.
func (s *simulation) resumeCollection() {
	// A proxy whose removal was lost with the log stays down.
	isDown := func(node *protocol.NodeStatus) bool { return !node.Up && node.Role != "proxy" }
	for readReference(s.oracle.reference, gc.IsRestorePending) {
		s.control.Sleep(2 * operatorInterval)
		ctx := context.Background()
		status, err := catalogclient.Call(ctx, s.operator, protocol.GetStatus, &protocol.Empty{})
		if err == nil && !slices.ContainsFunc(status.Nodes, isDown) {
			// The loop repeats a command that fails.
			_, _ = catalogclient.Call(ctx, s.operator, protocol.RecordVerification, &protocol.Empty{})
			_, _ = catalogclient.Call(ctx, s.operator, protocol.ConfigureGC, &protocol.ConfigureGCRequest{Paused: new(false)})
		}
	}
}
