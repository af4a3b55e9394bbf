package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/access"
	"github.com/timbrel-animation/cowstore/internal/catalog/audit"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/consensuspb"
	"github.com/timbrel-animation/cowstore/internal/catalog/gc"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace"
	"github.com/timbrel-animation/cowstore/internal/catalog/placement"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// maxConcurrentPolls stays below a client's limit of connections.
const maxConcurrentPolls = 100

// maxNamedServerCount bounds the addresses in an error.
const maxNamedServerCount = 10

// Survey is what the block servers know about the catalog that was lost.
type Survey struct {
	// SeenRevision is the highest revision that a server has seen. It reveals the eras that began after the backup.
	SeenRevision uint64
	// Revocations is the union of the servers' saved lists.
	Revocations     *protocol.RevocationList
	ServerCount     int
	SilentAddresses []string
	// Witnesses are those of the newest membership that answered. They become the witnesses of a restored catalog.
	Witnesses []*consensuspb.Witness
	// TermStarts are those that the witnesses know after the term of the state, up to its revision.
	TermStarts []*protocol.TermStart

	client Client
	// level is the highest feature level of the state and the servers, because a level never falls. A backup
	// of feature.Level1 is raised to feature.MinLevel.
	level      feature.Level
	scheduler  sched.Scheduler
	startTime  time.Time
	membership *consensuspb.Membership
	// isPolled is keyed by address, and witnessStates by name.
	isPolled      map[string]bool
	witnessStates map[string]*protocol.WitnessState
	// silentNames are those of the witnesses that have reported only their record.
	silentNames []string
}

// SurveyServers polls the block servers of the state, and the witnesses of the newest membership that any of them has.
// Unless isForced, a majority of both must answer.
func (c Cluster) SurveyServers(ctx context.Context, isForced bool) (*Survey, error) {
	level, servers, listError := c.listServers(true)
	revision, encoded := c.Machine.GetApplied()
	metadata, err := consensuspb.DecodeMetadata(encoded)
	if err := cmp.Or(listError, err); err != nil {
		return nil, err
	}
	s := &Survey{
		SilentAddresses: []string{}, scheduler: c.Scheduler, client: c.Client, membership: metadata.Membership,
		level: max(level, feature.MinLevel), isPolled: map[string]bool{},
		witnessStates: map[string]*protocol.WitnessState{}, startTime: c.Scheduler.WallTime(),
	}
	addresses := listAddresses(servers)
	for hasNewAnswers := true; hasNewAnswers; hasNewAnswers = s.pollServers(ctx, addresses) > 0 {
		for _, witness := range s.membership.GetWitnesses() {
			addresses = append(addresses, witness.Address)
		}
	}
	for _, witness := range s.membership.GetWitnesses() {
		if s.witnessStates[witness.Name] != nil {
			s.Witnesses = append(s.Witnesses, witness)
		}
	}
	s.TermStarts = slices.DeleteFunc(s.TermStarts, func(start *protocol.TermStart) bool {
		return start.Term <= metadata.AppliedTerm || start.Index > revision
	})
	if err := s.checkMajorities(); err != nil && !isForced {
		return nil, fmt.Errorf("%w: start them, or pass --force if they no longer exist", err)
	}
	return s, ctx.Err()
}

// serverAnswer has nil for each call that failed.
type serverAnswer struct {
	address     string
	revision    *protocol.Revision
	revocations *protocol.RevocationList
	witness     *protocol.WitnessState
	program     *protocol.ProgramStatus
}

// pollServers polls those of addresses that have not been polled, and returns their number.
func (s *Survey) pollServers(ctx context.Context, addresses []string) int {
	var answers []*serverAnswer
	group, caller := sched.NewGroup(s.scheduler, maxConcurrentPolls), s.client.Caller
	for _, address := range addresses {
		if s.isPolled[address] {
			continue
		}
		answer := &serverAnswer{address: address}
		s.isPolled[address], answers = true, append(answers, answer)
		group.Go(func() error {
			ctx, cancel := s.scheduler.WithTimeout(ctx, s.client.Timeout)
			defer cancel()
			answer.revision, _ = protocol.GetSeenRevision.Call(ctx, caller, address, &protocol.Empty{})
			answer.revocations, _ = protocol.GetSavedRevocations.Call(ctx, caller, address, &protocol.Empty{})
			answer.program, _ = protocol.GetNodeProgram.Call(ctx, caller, address, &protocol.Empty{})
			answer.witness, _ = protocol.SyncWitness.Call(ctx, caller, address, &protocol.SyncWitnessRequest{})
			return nil
		})
	}
	_ = group.Wait() // A failed poll leaves its answer nil.
	for _, answer := range answers {
		s.addAnswer(answer)
	}
	return len(answers)
}

func (s *Survey) addAnswer(answer *serverAnswer) {
	record := answer.witness.GetRecord()
	s.ServerCount++
	s.TermStarts = append(s.TermStarts, answer.witness.GetTermStarts()...)
	s.level = max(s.level, feature.Level(answer.program.GetLevel()))
	s.SeenRevision = max(s.SeenRevision, answer.revision.GetRevision(), record.GetIndex())
	s.Revocations = access.MergeRevocations(s.Revocations, access.OmitRestoreRevocations(answer.revocations))
	if answer.revision == nil || answer.revocations == nil {
		s.SilentAddresses = append(s.SilentAddresses, answer.address)
		s.silentNames = append(s.silentNames, answer.witness.GetName())
	}
	var err error
	if s.membership, err = s.membership.SelectNewest(record); err == nil {
		s.witnessStates[answer.witness.GetName()] = answer.witness
	}
}

func (s *Survey) checkMajorities() error {
	if silentCount := len(s.SilentAddresses); silentCount > 0 && 2*silentCount >= s.ServerCount {
		return errcode.Unreachable.Errorf("%d of the catalog's %d block servers did not answer, among them %s",
			silentCount, s.ServerCount, strings.Join(s.SilentAddresses[:min(silentCount, maxNamedServerCount)], ", "))
	}
	missing := s.membership.ListMissingWitnesses(func(name string) bool {
		return s.witnessStates[name].GetRecord() != nil && !slices.Contains(s.silentNames, name)
	})
	if len(missing) > 0 {
		return errcode.Unreachable.Errorf("half or more of the catalog's witnesses are silent or empty: %s",
			strings.Join(missing, ", "))
	}
	return nil
}

// BeginEra turns the state that Load installed into the first state of an era after those that the servers have seen.
// It is deterministic, so replicas that get the same backup and survey have the same state.
func (s *Survey) BeginEra(machine *state.Machine) error {
	backupRevision, _ := machine.GetApplied()
	revision, err := block.SkipToNextEra(backupRevision, s.SeenRevision)
	if err == nil {
		s.skipEras(machine, nil, revision, nil)
	}
	return err
}

// skipEras applies commands, and moves the state to index, in one batch.
func (s *Survey) skipEras(machine *state.Machine, commands [][]byte, index uint64, metadata []byte) {
	revision, _ := machine.GetApplied()
	revision += uint64(len(commands))
	eraCount := block.GetEra(index) - block.GetEra(revision)
	machine.ApplyAndRewrite(commands, index, metadata, func(tx *state.Tx) {
		namespace.SkipEras(tx, eraCount)
		placement.SkipEras(tx, eraCount)
		access.RestoreRevocations(tx, revision, s.Revocations)
		gc.ResetAfterRestore(tx)
		// This makes a scheduled backup of the new era due at once.
		newestTable.Delete(tx, singletonKey)
		tx.RaiseLevel(s.level)
		audit.BeginEra(tx, block.GetEra(index), s.startTime)
	})
}

// GetPreviousMembership returns the newest membership of the lost catalog, with only the witnesses that answered.
func (s *Survey) GetPreviousMembership() *consensuspb.Membership {
	return &consensuspb.Membership{
		Members: s.membership.GetMembers(), Witnesses: s.Witnesses, RemovedIds: s.membership.GetRemovedIds(),
	}
}

// CheckRestore refuses a restore while a member of the newest known membership runs, because a new era would stop it.
// Unless isForced, it also refuses an empty survey.
func (s *Survey) CheckRestore(ctx context.Context, isForced bool) error {
	if s.ServerCount == 0 && !isForced {
		return errcode.Unreachable.Errorf("the backup lists no block server that could report revoked users and " +
			"earlier restores: use a newer one, or pass --force")
	}
	group := sched.NewGroup(s.scheduler, 0)
	for _, member := range s.membership.GetMembers() {
		group.Go(func() error {
			if err := s.client.CheckReplicaStopped(ctx, member.Address); err != nil {
				return fmt.Errorf("catalog replica %s: %w", member.Name, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// CheckReplicaStopped fails if a catalog replica of this cluster answers at address, even with a refusal.
func (c Client) CheckReplicaStopped(ctx context.Context, address string) error {
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	_, err := protocol.GetReplicaStatus.Call(ctx, c.Caller, address, &protocol.Empty{})
	if rpc.IsUnanswered(err) || errors.Is(err, errcode.UnsupportedVersion) {
		return nil
	}
	return errcode.Conflict.Errorf("it is running at %s: stop every replica first", address)
}

// AnnounceEra stores the founding membership of a restored catalog on a majority of the previous witnesses, or, if the
// survey was forced without them, of the new ones. No disk of an earlier era can then recover by itself, and no later
// restore can choose this era.
func (s *Survey) AnnounceEra(ctx context.Context, membership *consensuspb.Membership) error {
	record := membership.BuildWitnessRecord(membership.GetFoundingTerm(), membership.Index)
	hasStored, failures := map[string]bool{}, []string{}
	for _, witness := range s.Witnesses {
		request := &protocol.SyncWitnessRequest{
			Record: record, ProcessId: s.witnessStates[witness.Name].ProcessId, IsNewEra: true,
		}
		callContext, cancel := s.scheduler.WithTimeout(ctx, s.client.Timeout)
		stored, err := protocol.SyncWitness.Call(callContext, s.client.Caller, witness.Address, request)
		cancel()
		if hasStored[witness.Name] = proto.Equal(stored.GetRecord(), record); !hasStored[witness.Name] {
			failures = append(failures, fmt.Sprintf("%s (%v)", witness.Name, cmp.Or(err, errors.New("it kept its record"))))
		}
	}
	required := s.membership
	if len(required.ListMissingWitnesses(func(name string) bool { return s.witnessStates[name] != nil })) > 0 {
		required = membership
	}
	if len(failures) > 0 && len(required.ListMissingWitnesses(func(name string) bool { return hasStored[name] })) > 0 {
		return errcode.Unavailable.Errorf("no majority of the witnesses stored the new era, and each attempt counts as a "+
			"restore: first repair or stop the block servers %s", strings.Join(failures, ", "))
	}
	return nil
}
