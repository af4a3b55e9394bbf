package namespace

import (
	"slices"

	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
)

// prefetchCommit reads command's lease, the entries that it names, and the versions that it would supersede or use as a
// base.
func prefetchCommit(reader state.Reader, command *catalogpb.Commit) {
	loadLease(reader, block.TransactionID(command.Request.GetAttempt().GetTransaction()).Lease())
	var targets, sources pathResolver
	readCost := 0
	prefetchPath := func(resolver *pathResolver, path string) (resolved *resolvedPath) {
		// applyCommit reports an invalid path.
		if inode, remainder := limits.CutInodePath(path); inode != 0 {
			resolved, _ = resolveInodePath(reader, inode, remainder)
		} else {
			resolved, _ = resolver.resolvePath(reader, path)
		}
		if resolved != nil {
			readCost += resolved.readCost
		}
		return resolved
	}
	for _, operation := range command.Request.Operations {
		if readCost > maxReadCost {
			return
		}
		var targetVersion uint64
		if target := prefetchPath(&targets, operation.Path); target != nil && target.file != nil {
			targetVersion = target.file.Version
			versions.Has(reader, state.NewKey(targetVersion))
		}
		if sourcePath := operation.GetSourcePath(); sourcePath != "" {
			if source := prefetchPath(&sources, sourcePath); source != nil && operation.GetRename() != nil {
				locations.Has(reader, state.NewKey(source.file.GetInode()))
			}
		}
		if baseVersion := operation.GetWrite().GetBaseVersion(); baseVersion != 0 && baseVersion != targetVersion {
			prefetchBase(reader, baseVersion)
		}
	}
}

func prefetchBase(reader state.Reader, version uint64) {
	if row := versions.Get(reader, state.NewKey(version)); row != nil {
		versionRoots.Has(reader, state.NewKey(row.Family, version))
		locations.Has(reader, state.NewKey(row.Inode))
	}
}

// prefetchRenewal reads command's lease, the versions that it would pin or unpin, and the results that it would drop.
func prefetchRenewal(reader state.Reader, command *catalogpb.RenewLease) {
	request := command.Request
	loadLease(reader, block.LeaseID(request.Lease))
	heldPins := pins.Get(reader, state.NewKey(request.Lease)).GetVersions()
	requestedPins := sortPins(request)
	releasedPins := subtractSorted(heldPins, requestedPins)
	for _, version := range slices.Concat(releasedPins, subtractSorted(requestedPins, heldPins)) {
		versions.Has(reader, state.NewKey(version))
	}
	for _, transaction := range request.AbandonedTransactions {
		results.Has(reader, state.NewKey(transaction))
	}
}
