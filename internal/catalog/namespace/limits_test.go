package namespace

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

var longestName = strings.Repeat("n", limits.MaxNameLength)

func (c *client) tryCloneDirectory(source, target string) error {
	request := &protocol.CloneDirectoryRequest{Attempt: c.newAttempt(), SourcePath: source, Path: target}
	return c.cloneDirectory(request).Refusal.Decode()
}

// requireInvariants checks the limits, parent pointers, roots, usage and recorded extents of all current entries.
func (f *fixture) requireInvariants() {
	f.requireExactUserUsage()
	f.readLocal(func(reader state.Reader) {
		extent, _ := f.checkSubtree(reader, entries.Get(reader, newEntryKey(0, "")))
		require.NoError(f.t, extent.checkLimits())
	})
}

func (f *fixture) checkSubtree(reader state.Reader, file *protocol.FileInfo) (extent pathExtent, byteCount uint64) {
	if file.Type != directoryType {
		requireEqualMessages(f.t, file.Root, GetVersionRoot(reader, file.Version))
		return extent, file.Root.GetSize()
	}
	for name, child := range scanDirectory(reader, file.Inode, "") {
		location := locations.Get(reader, state.NewKey(child.Inode))
		require.Equal(f.t, newEntryKey(file.Inode, name), newEntryKey(location.Parent, location.Name))
		childExtent, childBytes := f.checkSubtree(reader, child)
		extent, byteCount = extent.union(childExtent.addNames(name)), byteCount+childBytes
	}
	recorded := getRecordedExtent(reader, file.Inode)
	require.Equal(f.t, recorded, recorded.union(extent))
	require.Equal(f.t, byteCount, getUsage(reader, file).getBytes())
	return extent, byteCount
}

// drawLongPath returns a path of about half or all of the limit on depth or on length, or a short one.
func drawLongPath(t *rapid.T, label string) string {
	suffixes := []string{"", "", "", "/d", strings.Repeat("/d", 127), strings.Repeat("/d", 128), strings.Repeat("/d", 255),
		strings.Repeat("/"+longestName, 7), strings.Repeat("/"+longestName, 8), strings.Repeat("/"+longestName, 15)}
	return rapid.SampledFrom([]string{"/a", "/b"}).Draw(t, label) + suffixes[rapid.IntRange(0, 9).Draw(t, "suffix")]
}

func TestOperationsAtTheLimitsKeepEveryInvariant(t *testing.T) {
	checkProperty(t, func(t *rapid.T) {
		alice := newFixture(t).newClient("alice")
		alice.requireCommit(newMakeDirectory(drawLongPath(t, "initial")))
		for range 12 {
			alice.runRandomOperation(t)
			alice.requireInvariants()
		}
		alice.requireNoLeak()
	})
}

// runRandomOperation also requires that a move or a clone is refused for a limit only if it would exceed one.
func (c *client) runRandomOperation(t *rapid.T) {
	source, target := drawLongPath(t, "source"), drawLongPath(t, "target")
	var extent pathExtent
	if file := c.lookupFile(source, 0); file != nil {
		c.readLocal(func(reader state.Reader) { extent, _ = c.checkSubtree(reader, file) })
		if rapid.Bool().Draw(t, "by inode") {
			source = limits.JoinInodePath(file.Inode, "")
		}
	}
	var err error
	switch rapid.SampledFrom([]string{"rename", "clone", "restore", "remove", "write", "mkdir", "epoch"}).Draw(t, "kind") {
	case "rename":
		err = c.sendCommit(c.newCommit(withForce(newRename(source, target)))).Refusal.Decode()
	case "clone":
		err = c.tryCloneDirectory(source, target)
	case "restore":
		c.sendCommit(c.newCommit(newRestore(target, 0)))
	case "remove":
		c.sendCommit(c.newCommit(newRemove(source, true)))
	case "write":
		c.sendCommit(c.newCommit(withForce(newCreate(target, limits.MaxFileSize))))
	case "mkdir":
		c.sendCommit(c.newCommit(newMakeDirectory(target)))
	case "epoch":
		c.advanceEpochs(2, c)
	}
	if errors.Is(err, errcode.LimitExceeded) {
		require.Error(t, extent.addNames(strings.Split(target[1:], "/")...).checkLimits())
	}
}

func TestRestoreBelowMovedDirectoryKeepsTheLimits(t *testing.T) {
	for _, level := range []feature.Level{feature.Level2, feature.Level3} {
		alice := newFixtureAtLevel(t, level).newClient("alice")
		chain := strings.Repeat("/d", 200)
		alice.requireCommit(newCreate("/a"+chain, 1))
		require.ErrorIs(t, alice.tryCloneDirectory("/a", "/b"+chain), errcode.LimitExceeded)
		alice.requireRefusal(errcode.LimitExceeded, newRename("/a", "/b"+chain))
		alice.requireRefusal(errcode.LimitExceeded, newNestedTree("/tree", 20)...)
		alice.requireCommit(newRemove("/a/d", true), newRename("/a", "/b"+chain))
		alice.requireRefusal(errcode.LimitExceeded, newRestore("/b/d"+chain, 0))
		alice.requireRefusal(errcode.LimitExceeded, newMakeDirectory("/b/d"+chain), newRestore("/b/d"+chain, 0))
	}
}

// newNestedTree returns operations that move a file depth levels below tree.
func newNestedTree(tree string, depth int) []*protocol.Operation {
	step := []*protocol.Operation{newRename(tree, "/next/"+longestName), newRename("/next", tree)}
	return append([]*protocol.Operation{newCreate(tree+"/file", 1)}, slices.Repeat(step, depth)...)
}

func TestTreeAboveTheLimitsCanBeListedAndRemoved(t *testing.T) {
	const depth = 300
	alice := newFixtureAtLevel(t, feature.Level1).newClient("alice")
	operations := slices.Concat(
		newNestedTree("/tree", depth), []*protocol.Operation{newRemove("/tree", true)}, newNestedTree("/tree", depth))
	// A v0.1.0 leader proposes the commit unchecked.
	result, err := commitCommand.Propose(alice.ctx, alice.options.Database,
		&catalogpb.Commit{Caller: alice.newCaller(alice.ctx), Request: alice.newCommit(operations...)})
	require.NoError(t, errors.Join(err, result.GetRefusal().Decode()))

	for _, level := range []feature.Level{feature.Level2, feature.Level3} {
		require.NoError(t, alice.options.Database.RaiseLevel(alice.ctx, level))
		alice.requireRefusal(errcode.LimitExceeded, newRestore("/tree", 0))
		alice.requireRefusal(errcode.LimitExceeded, newRename("/tree", "/longer"))
		require.Len(t, alice.listTree("/tree"), depth+1)
		require.Len(t, alice.listPages(alice.ListVersions, "/"), 2)
	}
	alice.requireCommit(newRename("/tree", "/t"))
	alice.requireNoLeak()
}

func TestWorkOfOneCommitIsBounded(t *testing.T) {
	alice := newFixture(t).newClient("alice")
	deepPath := strings.Repeat("/d", limits.MaxPathDepth)
	alice.requireCommit(newCreate(deepPath, 1), newMakeSymlink("/link", strings.Repeat("t", limits.MaxPathLength)),
		newCreate("/attributes", 1), newSetAttributes("/attributes", &protocol.AttributeChanges{
			SetExtendedAttributes: []*protocol.ExtendedAttribute{{Name: "user.a", Value: make([]byte, 127<<10)}},
		}))
	oldest := alice.requireCommit(newCreate("/work/a", 1))
	alice.requireCommit(slices.Repeat([]*protocol.Operation{newRemove("/work", true), newMakeDirectory("/work")}, 500)...)
	for index := range 100 {
		alice.setQuota(fmt.Sprint("/work/", index), 1)
	}
	for _, operation := range []*protocol.Operation{
		newSetAttributes(deepPath, nil), newSetAttributes("/link", nil), newSetAttributes("/attributes", nil),
		newSetAttributes("/work", nil), withForce(newClone("/work/a", "/copy", oldest.Version)),
	} {
		repeated := slices.Repeat([]*protocol.Operation{operation}, limits.MaxOperationsPerCommit)
		alice.requireRefusal(errcode.LimitExceeded, repeated...)
		alice.requireCommit(repeated[:100]...)
	}
}

func TestUsageDoesNotOverflow(t *testing.T) {
	alice := newFixture(t).newClient("alice")
	alice.requireCommit(newCreate("/sparse/file", limits.MaxFileSize))
	for index := range 14 {
		require.NoError(t, alice.tryCloneDirectory("/sparse", fmt.Sprint("/sparse/", index)))
	}
	alice.setQuota("/limited", 1<<40)
	result := alice.requireRefusal(errcode.QuotaExceeded, newRename("/sparse", "/limited/sparse"))
	require.Contains(t, result.Refusal.Message, "18446744073709551616 bytes")
	alice.requireCommit(newCreate("/small", 1), newRemove("/sparse", true))
	alice.requireInvariants()
}
