package namespace

import (
	"context"
	"iter"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/protocodec"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/catalog/access"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	// A directory is uncacheable for quietPeriod after a change, so the commits to a busy one meet no mark.
	quietPeriod = time.Second
	// A directory that is not the requested one has its entries only if there are at most maxPrefetchedLength.
	maxPrefetchedLength = 64
	// Below each directory of a request, at most maxDescendantCount further ones are read, level by level.
	maxDescendantCount = 8
	// maxCopyRowCount bounds the rows that one request reads, except for those of its last directory.
	maxCopyRowCount = 2 * pageEntryCount
)

// AppendChangedKeys appends the cache keys of the directories that the command of tx has changed.
func AppendChangedKeys(keys []uint64, tx *state.Tx) []uint64 {
	for change := range entryHeaders.ScanChanges(tx) {
		if change.Before.GetType() == directoryType {
			directory := change.Before.Inode
			if keys = append(keys, protocol.NewContentKey(directory)); change.After.GetInode() == directory {
				continue
			}
			keys = append(keys, protocol.NewLocationKey(directory))
		}
		keys = append(keys, protocol.NewContentKey(change.Key.Uint64(0)))
	}
	return keys
}

// ListEntryChanges returns those writes of the command of tx that change the content of a selected directory.
func ListEntryChanges(tx *state.Tx, isSelected func(directory uint64) bool) (changes []*protocol.EntryChange) {
	for written := range entries.ScanChanges(tx) {
		change := &protocol.EntryChange{Directory: written.Key.Uint64(0)}
		if written.Before.GetType() == directoryType {
			change.PreviousSubdirectory = written.Before.Inode
		}
		if isSelected(change.Directory) || isSelected(change.PreviousSubdirectory) {
			change.Entry = encodeEntry(written.Key.Text(1), written.After)
			changes = append(changes, change)
		}
	}
	return changes
}

// encodeEntry modifies file, which may be nil.
func encodeEntry(name string, file *protocol.FileInfo) *protocol.DirectoryEntry {
	entry := &protocol.DirectoryEntry{Name: name}
	if file != nil {
		file.StartRevision = 0
		entry.File, _ = protocodec.AppendMessage(nil, file) // It has just been decoded.
	}
	if file.GetType() == directoryType {
		entry.Subdirectory = file.Inode
	}
	return entry
}

// ReadDirectories returns copies of directories for the cache of a mount. It returns none if the requested directory is
// absent or unreadable: Lookup has the exact error.
func (s *Service) ReadDirectories(
	ctx context.Context, request *protocol.ReadDirectoriesRequest,
) (*protocol.ReadDirectoriesResponse, error) {
	err := limits.Check("number of directories to prefetch", len(request.PrefetchedDirectories), limits.MaxPageLength)
	if err != nil {
		return nil, err
	}
	return state.Query(ctx, s.options.Database, func(reader state.Reader) (*protocol.ReadDirectoriesResponse, error) {
		source, err := s.loadDirectorySource(reader, rpc.GetPeer(ctx), request)
		if err != nil {
			return nil, err
		}
		copier := &directoryCopier{source: source}
		maxLength := int(min(max(request.MaxLength, 1), pageEntryCount))
		if copier.addSubtree(subtreeRequest{request.Directory, request.FirstName, maxLength, true}) {
			for _, inode := range request.PrefetchedDirectories {
				copier.addSubtree(subtreeRequest{inode: inode, maxLength: maxPrefetchedLength})
			}
		}
		return &protocol.ReadDirectoriesResponse{Copies: copier.copies}, nil
	})
}

// directorySource is a namespace as one user sees it.
type directorySource interface {
	// findDirectory returns nil unless inode is a directory that the user can see.
	findDirectory(inode uint64) *resolvedPath
	// scanEntries may yield nil for a name that it skips.
	scanEntries(directory uint64, firstName string) iter.Seq2[string, *protocol.FileInfo]
	// hidesEntries is false only if every entry of the directory is listable.
	hidesEntries(directoryPath string) bool
	isListable(entry *resolvedPath) bool
	// isRecent reports whether file makes the copy of directory uncacheable.
	isRecent(directory uint64, file *protocol.FileInfo) bool
	listKeys(directory *resolvedPath) []uint64
}

func (s *Service) loadDirectorySource(
	reader state.Reader, peer rpc.Peer, request *protocol.ReadDirectoriesRequest,
) (directorySource, error) {
	permissions := access.LoadPermissions(reader, peer)
	if request.View != nil {
		return s.loadSnapshotSource(reader, permissions, request.View)
	}
	source := &liveSource{
		reader: reader, permissions: permissions, userKey: protocol.NewUserKey(peer.Name),
		now: s.options.Scheduler.WallTime().UnixNano(),
	}
	if request.Owner != 0 {
		source.ownedDirectory = request.Directory
	}
	return source, nil
}

// directoryCopier builds one response.
type directoryCopier struct {
	source         directorySource
	copies         []*protocol.DirectoryCopy
	rowCount, size int
}

func (c *directoryCopier) isFull() bool {
	return c.rowCount >= maxCopyRowCount || c.size >= pageTextSize
}

// resolveInode returns nil if the response is full, or inode is not a directory that the user can see.
func (c *directoryCopier) resolveInode(inode uint64) *resolvedPath {
	if c.isFull() {
		return nil
	}
	c.rowCount++
	directory := c.source.findDirectory(inode)
	if directory != nil {
		c.rowCount += len(directory.names)
	}
	return directory
}

func (c *directoryCopier) copySubtree(top *resolvedPath, firstName string, maxLength int, allowsPart bool) {
	queue := c.copyDirectory(top, firstName, maxLength, allowsPart)
	for index := 0; index < len(queue) && !c.isFull(); index++ {
		subdirectories := c.copyDirectory(queue[index], "", maxPrefetchedLength, false)
		if len(queue)+len(subdirectories) <= maxDescendantCount {
			queue = append(queue, subdirectories...)
		}
	}
}

// copyDirectory appends a copy, which lacks the entries if they exceed maxLength and allowsPart is false. It returns
// the subdirectories of a complete copy, unless there are more than maxDescendantCount.
func (c *directoryCopier) copyDirectory(
	directory *resolvedPath, firstName string, maxLength int, allowsPart bool,
) (subdirectories []*resolvedPath) {
	read := c.appendCopy(directory)
	if read.IsUncacheable {
		return nil
	}
	names := &protocol.NameRange{First: firstName}
	ancestors := append(slices.Clip(directory.ancestors), read.Directory.Inode)
	var copied []*protocol.DirectoryEntry
	for name, file := range c.source.scanEntries(read.Directory.Inode, firstName) {
		if c.rowCount++; file == nil {
			if c.rowCount > maxExaminedChangeCount && name != firstName {
				names.End = name
				break
			}
			continue
		}
		child := &resolvedPath{names: append(slices.Clip(directory.names), name), ancestors: ancestors, file: file}
		if read.HidesEntries && !c.source.isListable(child) {
			continue
		}
		if len(copied) == maxLength || len(copied) > 0 && c.size >= pageTextSize {
			names.End = name
			break
		}
		if file.Type == directoryType {
			subdirectories = append(subdirectories, child)
		} else if c.source.isRecent(read.Directory.Inode, file) {
			read.IsUncacheable = true
			return nil
		}
		entry := encodeEntry(name, file)
		copied, c.size = append(copied, entry), c.size+len(name)+len(entry.File)
	}
	isComplete := firstName == "" && names.End == ""
	if isComplete || allowsPart {
		read.Names, read.Entries = names, copied
	}
	if !isComplete || len(subdirectories) > maxDescendantCount {
		return nil
	}
	return subdirectories
}

// appendCopy appends a copy without entries.
func (c *directoryCopier) appendCopy(directory *resolvedPath) *protocol.DirectoryCopy {
	file := directory.file
	file.Path, file.StartRevision = directory.String(), 0
	read := &protocol.DirectoryCopy{
		Directory: file, Keys: c.source.listKeys(directory),
		IsUncacheable: c.source.isRecent(file.Inode, file), HidesEntries: c.source.hidesEntries(file.Path),
	}
	c.copies, c.size = append(c.copies, read), c.size+file.SizeVT()+8*len(read.Keys)
	return read
}

// liveSource is the directorySource of the current namespace.
type liveSource struct {
	reader      state.Reader
	permissions access.Permissions
	userKey     uint64
	now         int64
	// ownedDirectory, unless it is 0, is one whose recent changes are those of the caller.
	ownedDirectory uint64
}

func (s *liveSource) findDirectory(inode uint64) *resolvedPath {
	directory, err := resolveDirectory(s.reader, s.permissions, limits.JoinInodePath(inode, ""))
	if err != nil || directory.file.Inode != inode {
		return nil
	}
	return directory
}

func (s *liveSource) scanEntries(directory uint64, firstName string) iter.Seq2[string, *protocol.FileInfo] {
	return scanDirectory(s.reader, directory, firstName)
}

func (s *liveSource) hidesEntries(directoryPath string) bool {
	return !readsTree(s.permissions, directoryPath)
}

func (s *liveSource) isListable(entry *resolvedPath) bool {
	return s.permissions.IsListable(entry.String(), entry.file.Type == directoryType)
}

func (s *liveSource) listKeys(directory *resolvedPath) []uint64 {
	keys := []uint64{s.userKey, protocol.NewContentKey(directory.file.Inode)}
	if directory.file.Inode == s.ownedDirectory {
		keys[1] = protocol.NewOwnedKey(directory.file.Inode)
	}
	for _, ancestor := range directory.ancestors {
		if ancestor != rootInode {
			keys = append(keys, protocol.NewLocationKey(ancestor))
		}
	}
	return keys
}

// isRecent decides only whether to cache, so a wrong clock costs time and no coherence.
func (s *liveSource) isRecent(directory uint64, file *protocol.FileInfo) bool {
	return directory != s.ownedDirectory && time.Duration(s.now-file.ChangedTime).Abs() < quietPeriod
}
