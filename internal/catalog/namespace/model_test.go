package namespace

import (
	"cmp"
	"math"
	"path"
	"slices"
	"strings"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// modelNode is an inode of the reference model: a tree in memory that drops what is retired at once.
type modelNode struct {
	fileType protocol.FileType
	// versions are newest first. A directory or a symlink has one, of size 0.
	versions []modelVersion
	children map[string]*modelNode
	// deleted is newest first.
	deleted []modelDeletion
}

type modelVersion struct{ size, supersededEpoch uint64 }

type modelDeletion struct {
	name            string
	epoch, sequence uint64
	node            *modelNode
}

// modelHistoryItem is a version of a path, with the inode that has it and that inode's directory.
type modelHistoryItem struct {
	size         uint64
	node, parent *modelNode
	// deletionSequence orders the times at which the inodes left the path.
	deletionSequence uint64
}

// model's operations return the code of their refusal, or 0. After a refusal the caller discards the model.
type model struct {
	root                 *modelNode
	epoch, deletionCount uint64
}

func newModelNode(fileType protocol.FileType, size uint64) *modelNode {
	return &modelNode{fileType: fileType, versions: []modelVersion{{size: size}}, children: map[string]*modelNode{}}
}

func (n *modelNode) cloneTree(withHistory bool) *modelNode {
	clone := newModelNode(n.fileType, n.versions[0].size)
	for name, child := range n.children {
		clone.children[name] = child.cloneTree(withHistory)
	}
	if withHistory {
		clone.versions = slices.Clone(n.versions)
		for _, deletion := range n.deleted {
			deletion.node = deletion.node.cloneTree(true)
			clone.deleted = append(clone.deleted, deletion)
		}
	}
	return clone
}

// visitTree calls visit for n, then for its current and deleted descendants.
func (n *modelNode) visitTree(visit func(*modelNode)) {
	visit(n)
	for _, child := range n.children {
		child.visitTree(visit)
	}
	for _, deletion := range n.deleted {
		deletion.node.visitTree(visit)
	}
}

func (n *modelNode) hasType(expected protocol.FileType) bool {
	return n != nil && n.fileType == expected
}

func (m *model) advanceEpoch() {
	m.epoch++
	isRetired := func(epoch uint64) bool { return epoch != 0 && m.epoch > epoch+retentionEpochs }
	m.root.visitTree(func(node *modelNode) {
		node.versions = slices.DeleteFunc(node.versions, func(version modelVersion) bool {
			return isRetired(version.supersededEpoch)
		})
		node.deleted = slices.DeleteFunc(node.deleted, func(deletion modelDeletion) bool { return isRetired(deletion.epoch) })
	})
}

func (m *model) findNode(target string) *modelNode {
	if target == "/" {
		return m.root
	}
	if parent := m.findNode(path.Dir(target)); parent != nil {
		return parent.children[path.Base(target)]
	}
	return nil
}

func (m *model) listHistory(target string) []modelHistoryItem {
	if target == "/" {
		return []modelHistoryItem{{node: m.root, deletionSequence: math.MaxUint64}}
	}
	var history []modelHistoryItem
	for _, parent := range m.listHistory(path.Dir(target)) {
		current := modelDeletion{name: path.Base(target), node: parent.node.children[path.Base(target)]}
		for _, candidate := range append([]modelDeletion{current}, parent.node.deleted...) {
			if candidate.node != nil && candidate.name == current.name {
				for _, version := range candidate.node.versions {
					history = append(history, modelHistoryItem{
						size: version.size, node: candidate.node, parent: parent.node,
						deletionSequence: cmp.Or(candidate.sequence, parent.deletionSequence),
					})
				}
			}
		}
	}
	slices.SortStableFunc(history, func(a, b modelHistoryItem) int {
		return cmp.Compare(b.deletionSequence, a.deletionSequence)
	})
	return history
}

func (m *model) addVersion(node *modelNode, size uint64) {
	node.versions[0].supersededEpoch = m.epoch
	node.versions = slices.Insert(node.versions, 0, modelVersion{size: size})
}

// putNode links node at target, or gives its content to the file that is there.
func (m *model) putNode(target string, node *modelNode, force bool) errcode.Code {
	switch existing := m.findNode(target); {
	case existing == nil:
	case !force:
		return errcode.Conflict
	case existing.hasType(fileType) && node.hasType(fileType):
		m.addVersion(existing, node.versions[0].size)
		return 0
	case existing.hasType(directoryType) && !node.hasType(directoryType):
		return errcode.IsDirectory
	case !existing.hasType(directoryType) && node.hasType(directoryType):
		return errcode.NotDirectory
	case m.removeNode(target, false) != 0:
		return errcode.NotEmpty
	}
	_ = m.putNode(path.Dir(target), newModelNode(directoryType, 0), false) // Refused if the parent exists.
	parent := m.findNode(path.Dir(target))
	if !parent.hasType(directoryType) {
		return errcode.NotDirectory
	}
	parent.children[path.Base(target)] = node
	return 0
}

func (m *model) removeNode(target string, recursive bool) errcode.Code {
	node, parent := m.findNode(target), m.findNode(path.Dir(target))
	if node == nil {
		return errcode.NotFound
	}
	if len(node.children) > 0 && !recursive {
		return errcode.NotEmpty
	}
	delete(parent.children, path.Base(target))
	m.deletionCount++
	parent.deleted = slices.Insert(parent.deleted, 0, modelDeletion{
		name: path.Base(target), epoch: m.epoch, sequence: m.deletionCount, node: node,
	})
	return 0
}

func (m *model) renameNode(source, target string, force bool) errcode.Code {
	node := m.findNode(source)
	switch {
	case node == nil:
		return errcode.NotFound
	case m.findNode(target) != nil && !force:
		return errcode.Conflict
	case source == target:
		return 0
	case node.hasType(directoryType) && strings.HasPrefix(target, source+"/"):
		return errcode.InvalidArgument
	}
	if code := m.putNode(target, node, force); code != 0 {
		return code
	}
	if m.findNode(target) != node {
		return m.removeNode(source, false)
	}
	delete(m.findNode(path.Dir(source)).children, path.Base(source))
	return 0
}

func (m *model) cloneNode(source, target string, force, recursive bool) errcode.Code {
	node := m.findNode(source)
	switch {
	case node == nil:
		return errcode.NotFound
	case recursive && !node.hasType(directoryType):
		return errcode.NotDirectory
	case m.findNode(target) != nil && !force:
		return errcode.Conflict
	case !recursive && node.hasType(directoryType):
		return errcode.IsDirectory
	}
	return m.putNode(target, node.cloneTree(false), force)
}

// restoreItem also reports whether it changed anything.
func (m *model) restoreItem(target string, item modelHistoryItem) (code errcode.Code, changed bool) {
	switch existing := m.findNode(target); {
	case existing.hasType(fileType) && item.node.hasType(fileType):
		m.addVersion(existing, item.size)
		return 0, true
	case existing == item.node:
		return 0, false
	case existing != nil:
		return mergeModelNodes(item.node, existing)
	}
	if item.parent.children[path.Base(target)] == item.node {
		delete(item.parent.children, path.Base(target))
	}
	item.parent.deleted = slices.DeleteFunc(item.parent.deleted, func(deletion modelDeletion) bool {
		return deletion.node == item.node
	})
	if item.node.hasType(fileType) {
		m.addVersion(item.node, item.size)
	}
	return m.putNode(target, item.node, false), true
}

func (m *model) restoreNewest(target string) errcode.Code {
	history := m.listHistory(target)
	if m.findNode(target) != nil {
		history = history[1:]
	}
	for _, item := range history {
		if code, changed := m.restoreItem(target, item); code != 0 || changed {
			return code
		}
	}
	return errcode.NotFound
}

func mergeModelNodes(deleted, existing *modelNode) (code errcode.Code, changed bool) {
	if !deleted.hasType(directoryType) || !existing.hasType(directoryType) {
		return errcode.Conflict, false
	}
	for name, child := range deleted.children {
		if counterpart := existing.children[name]; counterpart != nil {
			childCode, childChanged := mergeModelNodes(child, counterpart)
			code, changed = max(code, childCode), changed || childChanged
		} else {
			existing.children[name], changed = child, true
			delete(deleted.children, name)
		}
	}
	return code, changed
}
