package namespace

import (
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// pathResolver follows the paths of one commit. It reads no ancestor that a path shares with the previous one, so it
// is valid only until a directory is moved or removed. The zero value has no previous path.
type pathResolver struct {
	previous *resolvedPath
	// writer, if not nil, is that of the command whose Tx the resolver reads.
	writer *entryWriter
}

// pathStep is what a path depends on in the entry of an ancestor, whose times change often.
type pathStep struct {
	entryType protocol.FileType
	inode     uint64
	readCost  int
}

var pathSteps = &state.Projection[protocol.FileInfo, pathStep]{Table: entries, Project: func(encoded []byte) pathStep {
	entryType, inode := catalogpb.DecodeEntryHeader(encoded)
	return pathStep{entryType, inode, len(encoded) / bytesPerReadCost}
}}

// resolvePath validates and follows an absolute path. It accepts an existing path that exceeds the limits, so that
// a tree that v0.1.0 admitted can be read. validatePaths keeps such a path out of the log.
func (r *pathResolver) resolvePath(reader state.Reader, path string) (*resolvedPath, error) {
	names, err := limits.SplitLongPath(path)
	if err != nil {
		return nil, err
	}
	resolved := r.resolveNames(reader, names)
	if isCanonical := measurePath(names).length == uint64(len(path)); isCanonical {
		resolved.text = path
	}
	if resolved.file == nil {
		err = limits.CheckPath(path, names)
	}
	return resolved, err
}

func (r *pathResolver) resolveNames(reader state.Reader, names []string) *resolvedPath {
	resolved := &resolvedPath{names: names}
	if resolved.isRoot() {
		resolved.setFile(entries.Get(reader, newEntryKey(0, "")))
		return resolved
	}
	resolved.ancestors, r.previous = r.findSharedAncestors(names), resolved
	for index := len(resolved.ancestors) - 1; index < len(names)-1; index++ {
		step := pathSteps.Get(reader, newEntryKey(resolved.ancestors[index], names[index]))
		resolved.readCost += step.readCost
		if step.entryType != directoryType {
			return resolved
		}
		resolved.ancestors = append(resolved.ancestors, step.inode)
	}
	parent := resolved.getParentInode()
	if key := newEntryKey(parent, names[len(names)-1]); r.writer != nil && parent >= r.writer.firstNewID {
		resolved.setFile(entries.GetNew(r.writer.tx, key))
	} else {
		resolved.setFile(entries.Get(reader, key))
	}
	return resolved
}

// findSharedAncestors returns at least the root. An append to the result does not change the previous path.
func (r *pathResolver) findSharedAncestors(names []string) []uint64 {
	if previous := r.previous; previous != nil {
		count := 1
		for count < min(len(names), len(previous.ancestors)) && names[count-1] == previous.names[count-1] {
			count++
		}
		if count == len(names) {
			return previous.ancestors[:count:count]
		}
		return append(make([]uint64, 0, len(names)), previous.ancestors[:count]...)
	}
	return append(make([]uint64, 0, len(names)), rootInode)
}

func (p *resolvedPath) setFile(file *protocol.FileInfo) {
	if p.file = file; file != nil {
		p.readCost += len(file.ExtendedAttributes) + int(measureMetadata(file)/bytesPerReadCost)
	}
}

// resolvePath is pathResolver.resolvePath for a single path.
func resolvePath(reader state.Reader, path string) (*resolvedPath, error) {
	return new(pathResolver).resolvePath(reader, path)
}

func resolveNames(reader state.Reader, names []string) *resolvedPath {
	return new(pathResolver).resolveNames(reader, names)
}
