package namespace

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

func newManyAttributes(path string) *protocol.Operation {
	changes := &protocol.AttributeChanges{}
	for index := range 20_000 {
		changes.SetExtendedAttributes = append(changes.SetExtendedAttributes,
			&protocol.ExtendedAttribute{Name: fmt.Sprint(index)})
	}
	return newSetAttributes(path, changes)
}

func TestAttributesOfSourcesCountAgainstACommit(t *testing.T) {
	for _, level := range []feature.Level{feature.Level2, feature.Level3} {
		c := newFixtureAtLevel(t, level).newClient("alice")
		c.requireCommit(newCreate("/source", 1), newCreate("/target", 1), newManyAttributes("/source"))
		clones := slices.Repeat([]*protocol.Operation{withForce(newClone("/source", "/target", 0))}, 110)
		c.requireRefusal(errcode.LimitExceeded, clones...)
		c.requireCommit(clones[:20]...)
	}
}

func TestAttributesThatArriveBeforeTheLogEntryCountAgainstACommit(t *testing.T) {
	c := newFixture(t).newClient("alice")
	c.requireCommit(newCreate("/source", 1), newCreate("/target", 1))
	c.log.beforePropose = func([]byte) error {
		c.log.beforePropose = nil
		c.requireCommit(newManyAttributes("/source"))
		return nil
	}
	c.requireRefusal(errcode.LimitExceeded,
		slices.Repeat([]*protocol.Operation{withForce(newClone("/source", "/target", 0))}, 110)...)
}

func TestNoCommitOvertakesAScreenedOneBesideCostlyEntries(t *testing.T) {
	requireNoOvertaking(t, newManyAttributes("/other"), withForce(newRename("/other", "/source")))
	requireNoOvertaking(t, newRemove("/other", false), newManyAttributes("/source"))
}

func requireNoOvertaking(t *testing.T, earlier, concurrent *protocol.Operation) {
	synctest.Test(t, func(t *testing.T) {
		c := newFixtureAtLevel(t, feature.Level2).newClient("alice")
		require.NoError(t, c.searchCostlyRows(t.Context()))
		c.requireCommit(newCreate("/source", 1), newCreate("/target", 1), newCreate("/other", 1), earlier)
		request, result := c.newCommit(concurrent), make(chan error, 1)
		c.log.beforePropose = func([]byte) error {
			c.log.beforePropose = nil
			go func() {
				_, err := c.Commit(c.ctx, request)
				result <- err
			}()
			synctest.Wait()
			require.Empty(t, result)
			return nil
		}
		c.requireCommit(slices.Repeat([]*protocol.Operation{withForce(newClone("/source", "/target", 0))}, 110)...)
		require.NoError(t, <-result)
	})
}

func TestCostlyEntriesOfAnInstalledStateAreFound(t *testing.T) {
	source, target := newFixtureAtLevel(t, feature.Level2).newClient("alice"), newFixtureAtLevel(t, feature.Level2)
	for index, operation := range []*protocol.Operation{
		newCreate("/file", 1), newManyAttributes("/file"), newRemove("/file", false),
	} {
		source.requireCommit(operation)
		_, _, content := source.machine.OpenSnapshot()
		require.NoError(t, errors.Join(target.machine.StageSnapshot(content), content.Close()))
		require.NoError(t, target.machine.InstallSnapshot())
		require.True(t, target.options.Database.MayHaveCostlyRows())
		require.NoError(t, target.searchCostlyRows(t.Context()))
		require.Equal(t, index > 0, target.options.Database.MayHaveCostlyRows())
	}
}

func TestAttributesOfDeletedAndIndirectSourcesCountAgainstACommit(t *testing.T) {
	for _, level := range []feature.Level{feature.Level2, feature.Level3} {
		for _, name := range []string{"deleted source", "deleted parent", "inode path"} {
			t.Run(fmt.Sprint(name, " at level ", level), func(t *testing.T) {
				c := newFixtureAtLevel(t, level).newClient("alice")
				directory := c.requireCommit(newMakeDirectory("/d"))
				source := c.requireCommit(newCreate("/target", 1), newCreate("/d/source", 1))
				clone := withForce(newClone("/d/source", "/target", source.Version))
				switch name {
				case "deleted source":
					c.requireCommit(newManyAttributes("/d/source"), newRemove("/d/source", false))
				case "deleted parent":
					c.requireCommit(newManyAttributes("/d"), newRemove("/d", true))
				case "inode path":
					c.requireCommit(newManyAttributes("/d/source"))
					clone = withForce(newClone(limits.JoinInodePath(directory.Inode, "source"), "/target", 0))
				}
				c.requireCommit(clone)
				c.requireRefusal(errcode.LimitExceeded, slices.Repeat([]*protocol.Operation{clone}, 110)...)
			})
		}
	}
}

func TestScreenedCommitKeepsItsInodePaths(t *testing.T) {
	c := newFixtureAtLevel(t, feature.Level2).newClient("alice")
	require.NoError(t, c.searchCostlyRows(t.Context()))
	directory := c.requireCommit(newMakeDirectory("/before"))
	var operations []*protocol.Operation
	for index := range maxUnscreenedOperationCount + 1 {
		operations = append(operations, newMakeDirectory(limits.JoinInodePath(directory.Inode, fmt.Sprint(index))))
	}
	c.log.beforePropose = func([]byte) error {
		c.log.beforePropose = nil
		c.requireCommit(newRename("/before", "/after"))
		return nil
	}
	require.Equal(t, "/after/16", c.requireCommit(operations...).Path)
}

func TestWalkHoldsNoAttributesOfDeletedDirectories(t *testing.T) {
	c := newFixture(t).newClient("alice")
	c.requireCommit(newMakeDirectory("/d"), newManyAttributes("/d"), newRemove("/d", false))
	c.readLocal(func(reader state.Reader) {
		directories := collectDirectories(newPeerHistory(c.ctx, reader).scanInodes([]string{"d"}))
		require.Len(t, directories, 1)
		require.Zero(t, cap(directories[0].file.ExtendedAttributes))
	})
}

func TestWalkOfNestedDeletedDirectoriesHasBoundedPaths(t *testing.T) {
	c := newFixture(t).newClient("alice")
	c.requireCommit(newMakeDirectory("/0"), newCreate("/file", 1))
	for index := range 50 {
		parent := fmt.Sprint("/", index+1)
		c.requireCommit(newRename(fmt.Sprint("/", index), parent+strings.Repeat("/d", 200)), newRemove(parent+"/d", true))
	}
	var files []*protocol.FileInfo
	for request := (&protocol.ListRequest{Path: "/"}); len(files) == 0; {
		page, err := c.ListVersions(c.ctx, request)
		require.NoError(t, err)
		require.Less(t, len(page.NextPageToken), 9000)
		require.True(t, len(page.Files) > 0 || len(page.NextPageToken) > 0)
		files, request.PageToken = page.Files, page.NextPageToken
	}
	require.Equal(t, "/file", files[0].Path)
}

func TestWalkListsEachDeeplyNestedDeletedFileOnce(t *testing.T) {
	c := newFixture(t).newClient("alice")
	const fileCount = pageTextSize/(2*limits.MaxListedDepth) + 2 // They fill more than one page.
	for index := range fileCount {
		c.requireCommit(newCreate(fmt.Sprint("/0/", index), 1))
	}
	for index := range 22 {
		parent := fmt.Sprint("/", index+1)
		c.requireCommit(newRename(fmt.Sprint("/", index), parent+strings.Repeat("/d", 200)), newRemove(parent+"/d", true))
	}
	isListed := map[uint64]bool{}
	for request, hasNextPage := (&protocol.ListRequest{Path: "/"}), true; hasNextPage; {
		page, err := c.ListVersions(c.ctx, request)
		require.NoError(t, err)
		for _, file := range page.Files {
			require.False(t, isListed[file.Version])
			isListed[file.Version] = true
		}
		request.PageToken, hasNextPage = page.NextPageToken, len(page.NextPageToken) > 0
	}
	require.Len(t, isListed, fileCount)
}
