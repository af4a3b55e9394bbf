package namespace

import (
	"context"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/settings"
)

var (
	initializeCommand   = state.NewCommand[protocol.Settings, protocol.Empty](1, "Initialize")
	setSettingsCommand  = state.NewIdempotentCommand[protocol.SetSettingsRequest, protocol.Settings](2, "SetSettings")
	advanceEpochCommand = state.NewCommand[catalogpb.AdvanceEpoch, protocol.Empty](3, "AdvanceEpoch")
	runTasksCommand     = state.NewCommand[catalogpb.RunTasks, catalogpb.RunTasksResponse](4, "RunTasks")
	setQuotaCommand     = state.NewIdempotentCommand[protocol.Quota, protocol.Empty](5, "SetQuota")

	openLeaseCommand    = state.NewCommand[catalogpb.Caller, protocol.LeaseGrant](10, "OpenLease")
	renewLeaseCommand   = state.NewCommand[catalogpb.RenewLease, protocol.RenewLeaseResponse](11, "RenewLease")
	releaseLeaseCommand = state.NewCommand[catalogpb.ReleaseLease, protocol.Empty](12, "ReleaseLease")

	commitCommand        = state.NewCommand[catalogpb.Commit, protocol.CommitResult](20, "Commit")
	commitPatchesCommand = state.NewCommand[catalogpb.CommitPatches, catalogpb.CommitPatchesResponse](21, "CommitPatches")
	resolveCommand       = state.NewCommand[catalogpb.ResolveTransaction, protocol.CommitResult](22, "ResolveTransaction")

	beginCloneCommand = state.NewCommand[catalogpb.BeginDirectoryClone, catalogpb.BeginDirectoryCloneResponse](
		30, "BeginDirectoryClone")
	extendCloneCommand = state.NewCommand[catalogpb.ExtendDirectoryClone, catalogpb.ExtendDirectoryCloneResponse](
		31, "ExtendDirectoryClone")
	finishCloneCommand = state.NewCommand[catalogpb.FinishDirectoryClone, protocol.CommitResult](
		32, "FinishDirectoryClone")

	relinkCommand = state.NewCommand[catalogpb.RelinkEntries, protocol.Empty](33, "RelinkEntries")

	indexChangesCommand   = state.NewCommand[catalogpb.IndexChanges, protocol.Empty](200, "IndexChanges")
	retireVersionsCommand = state.NewCommand[catalogpb.RetireVersions, catalogpb.PurgeTotals](201, "RetireVersions")
)

// RegisterCommands adds the catalog's commands to machine.
func RegisterCommands(machine *state.Machine) {
	initializeCommand.Register(machine, applyInitialize)
	setSettingsCommand.Register(machine, applySetSettings)
	advanceEpochCommand.Register(machine, applyAdvanceEpoch)
	runTasksCommand.Register(machine, applyRunTasks)
	runTasksCommand.RegisterPrefetch(machine, new(taskPrefetcher).prefetchTasks)
	setQuotaCommand.Register(machine, applySetQuota)
	openLeaseCommand.Register(machine, applyOpenLease)
	renewLeaseCommand.Register(machine, applyRenewLease)
	renewLeaseCommand.RegisterPrefetch(machine, prefetchRenewal)
	releaseLeaseCommand.Register(machine, applyReleaseLease)
	commitCommand.Register(machine, applyCommit)
	commitCommand.RegisterPrefetch(machine, prefetchCommit)
	stagedCommitCommand.Register(machine, runStagedCommit)
	commitPatchesCommand.Register(machine, applyCommitPatches)
	resolveCommand.Register(machine, applyResolveTransaction)
	beginCloneCommand.Register(machine, applyBeginDirectoryClone)
	extendCloneCommand.Register(machine, applyExtendDirectoryClone)
	finishCloneCommand.Register(machine, applyFinishDirectoryClone)
	relinkCommand.Register(machine, applyRelinkEntries)
	indexChangesCommand.Register(machine, applyIndexChanges)
	retireVersionsCommand.Register(machine, applyRetireVersions)
	retireVersionsCommand.RegisterPrefetch(machine, prefetchRetirement)
	registerSnapshotCommands(machine)
}

// Initialize creates the root directory and the settings, at the newest level. Equal settings give equal states.
func Initialize(ctx context.Context, database *state.Database, initial settings.Settings) error {
	if _, err := initializeCommand.Propose(ctx, database, initial.Encode()); err != nil {
		return err
	}
	return database.RaiseLevel(ctx, feature.SupportedLevel)
}

func applyInitialize(tx *state.Tx, initial *protocol.Settings) (*protocol.Empty, error) {
	if GetEpoch(tx) != 0 {
		return nil, errcode.Conflict.Errorf("catalog is already initialized")
	}
	settingsRows.Put(tx, state.NewKey(0), initial)
	lastID.Set(tx, rootInode)
	entries.Put(tx, newEntryKey(0, ""), &protocol.FileInfo{
		Type: directoryType, Inode: rootInode, Version: rootInode, Mode: defaultModes[directoryType],
	})
	minimumObservedEpoch.Set(tx, beginEpoch(tx))
	return &protocol.Empty{}, nil
}

var sharedSettings = state.SharedRows[protocol.Settings]{Table: settingsRows}

// GetSettings returns the cluster's settings.
func GetSettings(reader state.Reader) settings.Settings {
	return settings.Decode(sharedSettings.Get(reader, state.NewKey(0)))
}

func checkSettingsLevel(reader state.Reader, request *protocol.SetSettingsRequest) error {
	for _, name := range []string{
		settings.DirectTransferSizeName, settings.RetainedQuotaFactorName, settings.ReaderSnapshotLimitName,
	} {
		if settings.HasName(request.Assignments, name) {
			return state.GetLevel(reader).Require(feature.Level3, "the setting "+name)
		}
	}
	return nil
}

func applySetSettings(tx *state.Tx, request *protocol.SetSettingsRequest) (*protocol.Settings, error) {
	if name := settings.FindUserLimit(request.Assignments); name != "" {
		if err := state.GetLevel(tx).Require(feature.Level2, "the setting "+name); err != nil {
			return nil, err
		}
	}
	if err := checkSettingsLevel(tx, request); err != nil {
		return nil, err
	}
	updated, err := GetSettings(tx).Update(request.Assignments)
	if err != nil {
		return nil, err
	}
	settingsRows.Put(tx, state.NewKey(0), updated.Encode())
	return updated.Encode(), nil
}
