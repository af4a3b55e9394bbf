package namespace

import (
	"cmp"
	"path"
	"slices"
	"strings"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/access"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// A mirror's row changes by compare-and-swap, together with the operations of a commit. Any other change below its path
// changes the row too. So a commit of a mirror applies only to the tree that the mirror's last one has left.

var (
	mirrors     = state.NewTable[protocol.MirrorState](235) // path
	mirrorCount = state.NewCounter(236)
	// mirrorPaths has one row, with each mirror's path followed by that of its staging directory.
	mirrorPaths = state.SharedRows[protocol.MirrorPaths]{Table: state.NewTable[protocol.MirrorPaths](237)}
)

// maxMirrorStateSize admits the snapshots of one step at the longest paths.
const maxMirrorStateSize = 2 << 20

func newMirrorKey(path string) state.Key { return state.Key(path) }

func validateMirrorPath(text string) error {
	cleaned, err := limits.CleanEntryPath(text)
	if err == nil && (cleaned != text || text == "/" || limits.IsInodePath(text) ||
		strings.HasPrefix(text, protocol.MirrorStagingPrefix)) {
		return errcode.InvalidArgument.Errorf("%q cannot be mirrored: expected a canonical path below the root", text)
	}
	return err
}

// getOperationLimit returns the most operations that request may have.
func getOperationLimit(request *protocol.CommitRequest) int {
	if request.Mirror != nil {
		return limits.MaxOperationsPerMirrorCommit
	}
	return limits.MaxOperationsPerCommit
}

// validateMirrorUpdate accepts nil.
func validateMirrorUpdate(update *protocol.MirrorUpdate) error {
	if update == nil {
		return nil
	}
	if row := update.State; row != nil && (row.Path != update.Path || row.Generation == 0 || update.RemovesState) {
		return errcode.InvalidArgument.Errorf("the new state of mirror %q has path=%q generation=%d removes_state=%t",
			update.Path, row.Path, row.Generation, update.RemovesState)
	}
	for _, snapshot := range slices.Concat(update.MovedSnapshots, update.CreatedSnapshots) {
		if err := cmp.Or(validateMirrorPath(snapshot.Path), limits.CheckSnapshotName(snapshot.Name)); err != nil {
			return err
		}
		isStaged := validatePaths(snapshot.StagedPath) == nil && cleanPath(snapshot.StagedPath) == snapshot.StagedPath &&
			limits.ContainsPath(protocol.GetMirrorStagingPath(update.Path), snapshot.StagedPath)
		if snapshot.SourceId == 0 || !limits.ContainsPath(update.Path, snapshot.Path) ||
			snapshot.StagedPath != "" && !isStaged {
			return errcode.InvalidArgument.Errorf("snapshot %q of %q is not one of mirror %q",
				snapshot.Name, snapshot.Path, update.Path)
		}
	}
	return cmp.Or(validateMirrorPath(update.Path),
		limits.Check("size of a mirror's state in bytes", update.State.SizeVT(), maxMirrorStateSize),
		limits.Check("number of snapshots that one commit changes",
			max(len(update.RemovedSnapshots), len(update.MovedSnapshots), len(update.CreatedSnapshots)),
			limits.MaxSnapshotsPerMirrorCommit))
}

// addStagingGrant returns permissions with the staging directory of the mirror of root, if they cover all of root.
func addStagingGrant(permissions access.Permissions, root string) access.Permissions {
	if root == "" || permissions.CheckTree(writeLevel, root) != nil {
		return permissions
	}
	return permissions.WithStaging(protocol.GetMirrorStagingPath(root))
}

// beginMirrorCommit precedes the operations of a commit. update may be nil.
func (e *editor) beginMirrorCommit(update *protocol.MirrorUpdate) error {
	if update == nil {
		return nil
	}
	if err := cmp.Or(e.level.Require(feature.Level3, "a mirror"),
		e.permissions.CheckTree(writeLevel, update.Path)); err != nil {
		return err
	}
	// A staged commit is executed again if this row changes before its link.
	generation := mirrors.Get(e.tx, newMirrorKey(update.Path)).GetGeneration()
	if generation != update.Generation || generation == 0 && update.State == nil {
		return errcode.Conflict.Errorf("another writer has changed the mirror of %q", update.Path)
	}
	e.permissions, e.mirror = addStagingGrant(e.permissions, update.Path), update
	return nil
}

// finishMirrorCommit follows the operations of a commit.
func (e *editor) finishMirrorCommit() error {
	update := e.mirror
	if update == nil {
		return nil
	}
	e.usage.flushRows(e.tx)
	if err := cmp.Or(checkStagingUsage(e.tx, update.Path), e.changeMirroredSnapshots(update)); err != nil {
		return err
	}
	switch {
	case update.RemovesState:
		mirrors.Delete(e.tx, newMirrorKey(update.Path))
		return indexMirrors(e.tx)
	case update.State != nil:
		if mirrors.Put(e.tx, newMirrorKey(update.Path), update.State); update.Generation == 0 {
			return indexMirrors(e.tx)
		}
	}
	return nil
}

// checkStagingUsage bounds a staging directory by the quotas of its mirror's path. It may have the contents of the tree
// and of its snapshots, their parts, and the tree itself.
func checkStagingUsage(reader state.Reader, root string) error {
	const copyCount = 4
	if quotaCount.Get(reader) == 0 {
		return nil
	}
	names, _ := limits.SplitPath(root)
	staged := measureQuotaUsage(reader, &protocol.Quota{Path: protocol.GetMirrorStagingPath(root)})
	factor := addSaturated(copyCount, GetSettings(reader).RetainedQuotaFactor)
	for quota := range scanCoveringQuotas(reader, names) {
		if staged.getBytes()/factor > quota.GetLimitBytes() {
			return errcode.QuotaExceeded.Errorf("the mirror of %q would stage %s bytes, over %d times the quota of %q",
				root, staged.formatBytes(), factor, quota.Path)
		}
	}
	return nil
}

// indexMirrors rebuilds mirrorCount and mirrorPaths, and requires that no mirror is inside another.
func indexMirrors(tx *state.Tx) error {
	index := &protocol.MirrorPaths{}
	for _, row := range mirrors.Scan(tx, nil, nil) {
		if slices.ContainsFunc(index.Paths, func(other string) bool { return limits.ContainsPath(other, row.Path) }) {
			return errcode.InvalidArgument.Errorf("a directory above or below this one is the destination of a mirror")
		}
		index.Paths = append(index.Paths, row.Path, protocol.GetMirrorStagingPath(row.Path))
	}
	count := len(index.Paths) / 2
	mirrorCount.Set(tx, uint64(count))
	mirrorPaths.Table.Put(tx, nil, index)
	return limits.Check("number of mirrors", count, limits.MaxMirrors)
}

// flagForeignChanges records changes in the rows of the mirrors that have not made them.
func (w *entryWriter) flagForeignChanges(changes []*protocol.Change) {
	if mirrorCount.Get(w.tx) == 0 {
		return
	}
	for pair := range slices.Chunk(mirrorPaths.Get(w.tx, nil).Paths, 2) {
		if pair[0] != w.mirror.GetPath() {
			flagMirror(w.tx, pair[0], pair[1], changes)
		}
	}
}

func flagMirror(tx *state.Tx, root, stagingPath string, changes []*protocol.Change) {
	var row *protocol.MirrorState
	for _, change := range changes {
		for _, changedPath := range [...]string{change.Path, change.OldPath} {
			isAbove := change.IsRecursive && changedPath != "" && limits.ContainsPath(changedPath, root)
			if !isAbove && !limits.ContainsPath(root, changedPath) && !limits.ContainsPath(stagingPath, changedPath) {
				continue
			}
			if row == nil {
				row = mirrors.Get(tx, newMirrorKey(root))
			}
			if limits.ContainsPath(stagingPath, changedPath) {
				continue // The new generation suffices: no content that was read there is used any more.
			}
			scope := root
			if isAbove {
				changedPath = root
			} else if changedPath != root {
				scope = path.Dir(changedPath)
			}
			row.ForeignPath = cmp.Or(row.ForeignPath, changedPath)
			row.ForeignScope = limits.FindCommonAncestor(cmp.Or(row.ForeignScope, scope), scope)
		}
	}
	if row != nil {
		row.Generation = max(row.Generation+1, 1)
		mirrors.Put(tx, newMirrorKey(root), row)
	}
}
