package namespace

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"iter"
	"path"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/catalog/access"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// diffBounds limit the work for one page.
type diffBounds struct {
	// Each page reads the change log again. Above changeCount changes, reading the whole tree is assumed to be faster.
	changeCount int
	nameCount   int
}

// differenceOverhead is about the encoded size of a difference without its paths.
const differenceOverhead = 16

var defaultDiffBounds = diffBounds{changeCount: 1 << 18, nameCount: 1 << 17}

// DiffTrees returns one page of the differences that the caller may see. Each page compares with its own present.
func (s *Service) DiffTrees(ctx context.Context, request *protocol.DiffTreesRequest) (*protocol.DifferencePage, error) {
	return state.Query(ctx, s.options.Database, func(reader state.Reader) (*protocol.DifferencePage, error) {
		return readDiffPage(reader, access.LoadPermissions(reader, rpc.GetPeer(ctx)), request, defaultDiffBounds)
	})
}

// readDiffPage takes a token with the relative path of the next name, whose version is 1 if the log is of no use.
func readDiffPage(
	reader state.Reader, permissions access.Permissions, request *protocol.DiffTreesRequest, bounds diffBounds,
) (*protocol.DifferencePage, error) {
	view, err := loadView(reader, permissions, cmp.Or(request.View, &protocol.View{Revision: reader.Revision()}))
	if err != nil {
		return nil, err
	}
	d := &treeDiff{pastView: view, remainingNameCount: bounds.nameCount, page: &protocol.DifferencePage{}}
	if err := d.resolveRoots(request); err != nil {
		return nil, err
	}
	var start walkPosition
	if len(request.PageToken) > 0 {
		if start, err = decodeWalkToken(request.PageToken, 0); err != nil {
			return nil, err
		}
	}
	if d.isOneTree && start.version == 0 {
		d.changed = readChangedNames(reader, d.current.path, view.revision, bounds.changeCount)
	}
	d.visitPair(d.old, d.current, d.changed != nil, start.names)
	return d.page, nil
}

// diffEntry is a path in one of the two trees. file is nil if the path is absent or hidden.
type diffEntry struct {
	path string
	file *protocol.FileInfo
}

func (e diffEntry) isDirectory() bool { return e.file.GetType() == directoryType }

// treeDiff fills one page. Its visit methods return false once that is full.
type treeDiff struct {
	*pastView
	// old and current are the roots. If they are one directory, an entry in both trees can have been renamed.
	old, current diffEntry
	isOneTree    bool
	// changed is nil if everything may have changed.
	changed *changedNames
	// names is the position, relative to the roots.
	names                        []string
	page                         *protocol.DifferencePage
	remainingNameCount, textSize int
}

// resolveRoots accepts a path that exists in only one of the trees, if that is compared with its own past.
func (d *treeDiff) resolveRoots(request *protocol.DiffTreesRequest) error {
	current, err := resolveVisiblePath(d.reader, d.permissions, request.Path)
	if err != nil {
		return err
	}
	d.current = diffEntry{current.String(), current.file}
	isOnePath := request.OldPath == request.Path
	d.old.path, d.old.file, err = d.findEntry(request.OldPath)
	switch {
	case errors.Is(err, errcode.NotFound) && isOnePath && current.file != nil:
	case err != nil:
		return err
	case current.file == nil && !isOnePath:
		return current.newNotFoundError()
	}
	d.isOneTree = d.old.isDirectory() && d.old.file.Inode == current.file.GetInode()
	return nil
}

// visitPair compares the entries of one name. It only descends if remainder, the rest of the start, is not empty.
func (d *treeDiff) visitPair(old, current diffEntry, trustsChanges bool, remainder []string) bool {
	report := func(difference *protocol.Difference) {
		if len(remainder) == 0 && difference != nil {
			d.page.Differences = append(d.page.Differences, difference)
			d.textSize += len(difference.Path) + len(difference.OldPath) + differenceOverhead
		}
	}
	if d.isOneTree && old.file.GetInode() != current.file.GetInode() {
		if old.file != nil && d.isInCurrentTree(old.file) {
			old.file = nil // Its destination reports it.
		}
		if source := d.findSource(current.file); source.file != nil {
			report(describeDifference(protocol.Difference_REMOVED, old))
			renamed := describeDifference(protocol.Difference_RENAMED, current)
			renamed.OldPath, old = source.path, source
			report(renamed)
		}
	}
	if old.file != nil && current.file != nil && old.file.Type == current.file.Type {
		report(compareEntries(old, current))
	} else {
		report(describeDifference(protocol.Difference_REMOVED, old))
		report(describeDifference(protocol.Difference_ADDED, current))
	}
	return !old.isDirectory() && !current.isDirectory() || d.visitDirectories(old, current, trustsChanges, remainder)
}

// visitDirectories compares the entries below old and current, of which one may be no directory.
func (d *treeDiff) visitDirectories(old, current diffEntry, trustsChanges bool, start []string) bool {
	var firstName string
	if len(start) > 0 {
		firstName = start[0]
	}
	pairs := d.scanAllPairs(old, current, firstName)
	if trustsChanges && old.file.GetInode() == current.file.GetInode() {
		switch d.changed.findScope(old.file, current.file) {
		case scopeLoggedNames:
			pairs = d.scanLoggedPairs(current.file.Inode, firstName)
		case scopeSubtree:
			trustsChanges = false
		case scopeEntries:
		}
	}
	for name, pair := range pairs {
		d.names = append(d.names, name)
		var remainder []string
		if name == firstName {
			remainder = start[1:]
		}
		if len(remainder) == 0 && !d.admitName() {
			return false
		}
		if !isSameFile(pair) || old.path != current.path {
			oldChild, currentChild := d.selectChildren(old, current, name, pair)
			if !d.visitPair(oldChild, currentChild, trustsChanges, remainder) {
				return false
			}
		}
		d.names = d.names[:len(d.names)-1]
	}
	return true
}

// isSameFile is true if pair has one row twice, and that has no descendants.
func isSameFile(pair entryPair) bool {
	return pair.first == pair.second && pair.first.GetType() != directoryType
}

// admitName reports whether the page has room for the name at the position. Otherwise it sets the token.
func (d *treeDiff) admitName() bool {
	if d.remainingNameCount--; d.remainingNameCount >= 0 && d.textSize < pageTextSize {
		return true
	}
	var ignoresLog uint64
	if d.changed == nil {
		ignoresLog = 1
	}
	d.page.NextPageToken = encodeWalkToken(d.names, ignoresLog)
	return false
}

// selectChildren applies the grants to the entries of name.
func (d *treeDiff) selectChildren(old, current diffEntry, name string, pair entryPair) (_, _ diffEntry) {
	old, current = diffEntry{path: path.Join(old.path, name)}, diffEntry{path: path.Join(current.path, name)}
	if pair.first != nil && d.isListable(old.path, pair.first) {
		old.file = pair.first
	}
	if pair.second != nil && d.permissions.IsListable(current.path, pair.second.Type == directoryType) {
		current.file = pair.second
	}
	return old, current
}

func (d *treeDiff) scanAllPairs(old, current diffEntry, firstName string) iter.Seq2[string, entryPair] {
	if old.file.GetInode() == current.file.GetInode() {
		return scanEntryHistory(d.reader, old.file.Inode, firstName, d.revision)
	}
	scanNothing := func(func(string, *protocol.FileInfo) bool) {}
	oldEntries, currentEntries := iter.Seq2[string, *protocol.FileInfo](scanNothing), scanNothing
	if old.isDirectory() {
		oldEntries = scanPastDirectory(d.reader, old.file.Inode, firstName, d.revision)
	}
	if current.isDirectory() {
		currentEntries = scanDirectory(d.reader, current.file.Inode, firstName)
	}
	return scanEntryPairs(oldEntries, currentEntries)
}

func (d *treeDiff) scanLoggedPairs(directory uint64, firstName string) iter.Seq2[string, entryPair] {
	return func(yield func(string, entryPair) bool) {
		for _, name := range d.changed.listNames(directory) {
			if name < firstName {
				continue
			}
			key := newEntryKey(directory, name)
			if !yield(name, entryPair{findPastEntry(d.reader, key, d.revision), entries.Get(d.reader, key)}) {
				return
			}
		}
	}
}

// findRelativeNames follows the locations of revision from inode up to the roots' directory.
func (d *treeDiff) findRelativeNames(inode, revision uint64) (names []string) {
	for inode != d.old.file.Inode {
		location, _ := findLocationAt(d.reader, inode, locations.Get(d.reader, state.NewKey(inode)), revision)
		if location == nil || len(names) > limits.MaxPathDepth {
			return nil
		}
		names, inode = append(names, location.Name), location.Parent
	}
	slices.Reverse(names)
	return names
}

// findEntryAt returns where inode was below root at revision. A deleted file keeps its location, so only the way down
// shows that it was linked.
func (d *treeDiff) findEntryAt(root diffEntry, inode, revision uint64) diffEntry {
	names := d.findRelativeNames(inode, revision)
	if _, file := findPastDescendant(d.reader, root.file.Inode, names, revision); file.GetInode() == inode {
		return diffEntry{path.Join(root.path, limits.JoinPath(names)), file}
	}
	return diffEntry{}
}

func (d *treeDiff) isInCurrentTree(file *protocol.FileInfo) bool {
	found := d.findEntryAt(d.current, file.Inode, d.reader.Revision())
	return found.file != nil && d.permissions.IsListable(found.path, found.isDirectory())
}

// findSource returns the entry that file, which may be nil, had in the old tree.
func (d *treeDiff) findSource(file *protocol.FileInfo) diffEntry {
	if file != nil {
		if found := d.findEntryAt(d.old, file.Inode, d.revision); found.file != nil && d.isListable(found.path, found.file) {
			return found
		}
	}
	return diffEntry{}
}

// describeDifference returns nil for an absent entry.
func describeDifference(kind protocol.Difference_Kind, entry diffEntry) *protocol.Difference {
	if entry.file == nil {
		return nil
	}
	return &protocol.Difference{
		Kind: kind, Path: entry.path, Type: entry.file.Type,
		DropsContent: kind == protocol.Difference_REMOVED && entry.file.Type == fileType,
	}
}

// compareEntries returns nil if two entries of one type have the same content and attributes, apart from their times
// and their users.
func compareEntries(old, current diffEntry) *protocol.Difference {
	left, right := old.file, current.file
	hasSameAttributes := left.Mode == right.Mode && left.SymlinkTarget == right.SymlinkTarget &&
		left.Ownership.GetUserId() == right.Ownership.GetUserId() &&
		left.Ownership.GetGroupId() == right.Ownership.GetGroupId() &&
		slices.EqualFunc(left.ExtendedAttributes, right.ExtendedAttributes, func(a, b *protocol.ExtendedAttribute) bool {
			return proto.Equal(a, b)
		})
	hasSameSize := left.Root.GetSize() == right.Root.GetSize()
	isOneBlock := left.Root.GetHeight() == 0 && right.Root.GetHeight() == 0
	hasSameContent := hasSameSize && (bytes.Equal(left.Root.GetPointer(), right.Root.GetPointer()) ||
		isOneBlock && hasSameDigest(left.Root, right.Root))
	if hasSameAttributes && hasSameContent {
		return nil
	}
	modified := describeDifference(protocol.Difference_MODIFIED, current)
	modified.DropsContent = !bytes.Equal(left.Root.GetPointer(), right.Root.GetPointer())
	if hasSameAttributes && hasSameSize && !isOneBlock && left.Root.GetFamily() != right.Root.GetFamily() {
		modified.MayBeIdentical, modified.OldPath = true, old.path
	}
	return modified
}

func hasSameDigest(left, right *protocol.Root) bool {
	leftPointer, leftError := block.DecodePointer(left.Pointer)
	rightPointer, rightError := block.DecodePointer(right.Pointer)
	return leftError == nil && rightError == nil && leftPointer.Digest == rightPointer.Digest
}
