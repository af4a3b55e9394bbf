package namespace

import (
	"flag"
	"maps"
	"path"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// checkProperty is rapid.Check with a fixed default seed.
func checkProperty(t *testing.T, property func(*rapid.T)) {
	if seed := flag.Lookup("rapid.seed").Value; seed.String() == "0" {
		require.NoError(t, seed.Set("1"))
	}
	rapid.Check(t, property)
}

// Random commits, directory clones and epochs give the same results, listings and histories as the reference model.
// Once retention has passed, the catalog holds exactly the model's versions.
func TestNamespaceMatchesModel(t *testing.T) {
	checkProperty(t, func(t *rapid.T) {
		machine := &namespaceMachine{
			client: newStagingFixture(t, 3).newClient("alice"),
			model:  &model{root: newModelNode(directoryType, 0), epoch: 1},
		}
		t.Repeat(map[string]func(*rapid.T){
			"commit one operation":    func(t *rapid.T) { machine.commitOperations(t, 1) },
			"commit two operations":   func(t *rapid.T) { machine.commitOperations(t, 2) },
			"commit three operations": func(t *rapid.T) { machine.commitOperations(t, 3) },
			"restore version":         machine.restoreVersion,
			"clone directory":         machine.cloneDirectory,
			"advance epoch":           machine.advanceEpoch,
			"": func(t *rapid.T) {
				machine.comparePath(t, "/")
				machine.client.requireExactUserUsage()
			},
		})
		for range purgeEpochs {
			machine.advanceEpoch(t)
		}
		machine.comparePath(t, "/")
		fileCount := 0
		machine.model.root.visitTree(func(node *modelNode) {
			if node.hasType(fileType) {
				fileCount++
			}
		})
		require.Equal(t, fileCount, countRows(machine.client.fixture, versionRoots))
		machine.client.requireNoLeak()
	})
}

// One name is a prefix of the other, which tests the key encodings.
var (
	modelNames    = []string{"a", "ab"}
	pathGenerator = rapid.Map(rapid.SliceOfN(rapid.SampledFrom(modelNames), 1, 3), limits.JoinPath)
)

type namespaceMachine struct {
	client   *client
	model    *model
	lastSize uint64
}

// applyCommit commits through the service, unless that would relink entries before a restore, which the model omits.
func (m *namespaceMachine) applyCommit(t *rapid.T, operations ...*protocol.Operation) *protocol.CommitResult {
	c, needsRelinking := m.client, false
	c.readLocal(func(reader state.Reader) {
		needsRelinking = slices.ContainsFunc(operations, func(operation *protocol.Operation) bool {
			return operation.GetRestore() != nil && len(planRestore(newPeerHistory(c.ctx, reader), operation).removals) > 0
		})
	})
	if !needsRelinking {
		return c.sendCommit(c.newCommit(operations...))
	}
	command := &catalogpb.Commit{Caller: c.newCaller(c.ctx), Request: c.newCommit(operations...)}
	result, err := c.proposeCommit(c.ctx, command)
	require.NoError(t, err)
	return result
}

// compareCommit requires that the catalog's commit and the model's have the same outcome, and rolls back the model
// after a refusal.
func (m *namespaceMachine) compareCommit(t *rapid.T, commit func() (*protocol.CommitResult, errcode.Code)) {
	previous := m.model.root.cloneTree(true)
	result, expected := commit()
	require.Equal(t, expected, errcode.Classify(result.Refusal.Decode()), "result=%v", result)
	if expected != 0 {
		m.model.root = previous
	}
}

func (m *namespaceMachine) commitOperations(t *rapid.T, operationCount int) {
	m.compareCommit(t, func() (*protocol.CommitResult, errcode.Code) {
		var operations []*protocol.Operation
		for {
			operation, expected := m.drawOperation(t)
			if operations = append(operations, operation); expected != 0 || len(operations) == operationCount {
				return m.applyCommit(t, operations...), expected
			}
		}
	})
}

// drawOperation also applies the operation to the model.
func (m *namespaceMachine) drawOperation(t *rapid.T) (operation *protocol.Operation, expected errcode.Code) {
	source := pathGenerator.Draw(t, "source")
	target := pathGenerator.Draw(t, "target")
	force := rapid.Bool().Draw(t, "force")
	switch rapid.SampledFrom([]string{"write", "remove", "restore", "rename", "clone", "mkdir", "symlink"}).Draw(
		t, "kind") {
	case "write":
		m.lastSize++
		operation, expected = newCreate(target, m.lastSize), m.model.putNode(target,
			newModelNode(fileType, m.lastSize), force)
	case "remove":
		operation, expected = newRemove(target, force), m.model.removeNode(target, force)
	case "restore":
		operation, expected = newRestore(target, 0), m.model.restoreNewest(target)
	case "rename":
		operation, expected = newRename(source, target), m.model.renameNode(source, target, force)
	case "clone":
		operation, expected = newClone(source, target, 0), m.model.cloneNode(source, target, force, false)
	case "mkdir":
		if operation = newMakeDirectory(target); !force || !m.model.findNode(target).hasType(directoryType) {
			expected = m.model.putNode(target, newModelNode(directoryType, 0), force)
		}
	case "symlink":
		operation, expected = newMakeSymlink(target, source), m.model.putNode(target, newModelNode(symlinkType, 0), force)
	}
	operation.Precondition = &protocol.Precondition{Force: force}
	return operation, expected
}

func (m *namespaceMachine) restoreVersion(t *rapid.T) {
	target := pathGenerator.Draw(t, "target")
	history := m.client.listPages(m.client.ListHistory, target)
	if len(history) == 0 {
		t.Skip("path has no history")
	}
	index := rapid.IntRange(0, len(history)-1).Draw(t, "index")
	m.compareCommit(t, func() (*protocol.CommitResult, errcode.Code) {
		expected, _ := m.model.restoreItem(target, m.model.listHistory(target)[index])
		return m.applyCommit(t, newRestore(target, history[index].Version)), expected
	})
}

func (m *namespaceMachine) cloneDirectory(t *rapid.T) {
	request := &protocol.CloneDirectoryRequest{
		Attempt: m.client.newAttempt(), SourcePath: pathGenerator.Draw(t, "source"), Path: pathGenerator.Draw(t, "target"),
	}
	m.compareCommit(t, func() (*protocol.CommitResult, errcode.Code) {
		return m.client.cloneDirectory(request), m.model.cloneNode(request.SourcePath, request.Path, false, true)
	})
}

func (m *namespaceMachine) advanceEpoch(*rapid.T) {
	m.client.advanceEpochs(1, m.client)
	m.model.advanceEpoch()
}

// comparePath compares target and every path below it that has a history.
func (m *namespaceMachine) comparePath(t *rapid.T, target string) {
	node, expected := m.model.findNode(target), m.model.listHistory(target)
	require.Equal(t, node != nil, m.client.lookupFile(target, 0) != nil, "existence of %s", target)
	history := m.client.listPages(m.client.ListHistory, target)
	require.Len(t, history, len(expected), "history of %s", target)
	for index, file := range history {
		require.Equal(t, expected[index].node.fileType, file.Type, "history of %s", target)
		require.Equal(t, expected[index].size, file.Root.GetSize(), "history of %s", target)
		requireEqualMessages(t, file, m.client.lookupFile(target, file.Version))
		m.client.readLocal(func(reader state.Reader) {
			requireEqualMessages(t, file.Root, GetVersionRoot(reader, file.Version))
			inodePath, _ := findInodePath(reader, file.Inode)
			require.Equal(t, target, inodePath)
			if file.Type == directoryType {
				var expectedUsage usage
				for _, child := range scanDirectory(reader, file.Inode, "") {
					expectedUsage = expectedUsage.replacePart(usage{}, getUsage(reader, child))
				}
				row := directoryUsage.Get(reader, state.NewKey(file.Inode))
				require.Equal(t, expectedUsage, decodeUsage(row), "usage of %s", target)
			}
		})
	}
	if node.hasType(directoryType) {
		var expectedPaths []string
		for _, name := range slices.Sorted(maps.Keys(node.children)) {
			expectedPaths = append(expectedPaths, path.Join(target, name))
		}
		require.Equal(t, expectedPaths, m.client.listPaths(target))
	}
	if len(history) > 0 {
		for _, name := range modelNames {
			m.comparePath(t, path.Join(target, name))
		}
	}
}
