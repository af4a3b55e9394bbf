package gctest

import (
	"context"
	"fmt"
	"maps"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
)

// fanout makes small files several levels deep.
const fanout = 4

// File is an uploaded tree and, once it is committed, its version.
type File struct {
	Path    string
	Version uint64
	Root    tree.Root

	cluster *Cluster
	lease   block.LeaseID
	// nodes lets a test walk the tree after its blocks were freed.
	nodes map[block.Pointer]tree.Node
}

// LoadNode implements tree.Loader.
func (f File) LoadNode(_ context.Context, _ block.FamilyID, pointer block.Pointer) (tree.Node, error) {
	return f.nodes[pointer], nil
}

// ListKeys returns the keys of the file's nodes and data blocks, in pre-order.
func (f File) ListKeys() []block.Key {
	var keys []block.Key
	err := tree.Tree{Root: f.Root, Loader: f}.Walk(f.cluster.t.Context(),
		func(visible block.Range, _ int) (bool, error) {
			keys = append(keys, block.Key{Family: f.Root.Family, ID: visible.ID})
			return true, nil
		})
	require.NoError(f.cluster.t, err)
	return keys
}

// PutBlock stores content on every member of its partition.
func (c *Cluster) PutBlock(family block.FamilyID, id block.ID, content []byte) block.Pointer {
	stored := store.Block{Family: family, Pointer: block.NewPointer(id, content), Data: content}
	for _, server := range c.ListMembers(id.Partition) {
		require.NoError(c.t, server.Store.Put(id.Partition, 1, []store.Block{stored}))
	}
	return stored.Pointer
}

// UploadFile writes the first blockCount blocks of base, under a new lease. The zero base starts a new family. A
// block's content depends only on its index.
func (c *Cluster) UploadFile(base File, blockCount uint64) File {
	file := File{cluster: c, lease: c.openLease(), nodes: map[block.Pointer]tree.Node{}}
	maps.Copy(file.nodes, base.nodes)
	transaction, _ := file.lease.Transactions()
	if base.Version == 0 {
		base.Root = tree.Root{Family: block.FamilyID(transaction), BlockSize: block.MinSize, Fanout: fanout}
	}
	id := block.ID{Transaction: transaction}
	putBlock := func(content []byte) block.Pointer {
		id.Sequence++
		id.Partition = block.PartitionID(int(id.Sequence)%len(c.Servers) + 1)
		return c.PutBlock(base.Root.Family, id, content)
	}
	edit := tree.Edit{KeepCount: tree.KeepAll, Size: max(base.Root.Size, base.Root.GetOffset(blockCount))}
	for index := range blockCount {
		slot := tree.Slot{Pointer: putBlock(fmt.Append(nil, "block ", index))}
		edit.Changes = append(edit.Changes, tree.Entry{Index: index, Slot: slot})
	}
	var err error
	file.Root, err = tree.Tree{Root: base.Root, Loader: file}.Apply(c.t.Context(), edit,
		func(node tree.Node) block.Pointer {
			pointer := putBlock(node.Bytes())
			file.nodes[pointer] = node
			return pointer
		})
	require.NoError(c.t, err)
	return file
}

// CommitFile publishes an uploaded file that derives from base, and releases its lease.
func (c *Cluster) CommitFile(path string, file, base File) File {
	write := &protocol.WriteFile{Root: file.Root.Encode(), BaseVersion: base.Version}
	file.Path, file.Version = path, c.commitAndRelease(file.lease, &protocol.Operation{
		Path: path, Kind: &protocol.Operation_Write{Write: write},
	})
	return file
}

// AbandonFile closes the transaction of an uploaded file.
func (c *Cluster) AbandonFile(file File) { c.releaseLease(file.lease) }

// CreateFile commits a new family.
func (c *Cluster) CreateFile(path string, blockCount uint64) File {
	return c.PatchFile(File{}, path, blockCount)
}

// PatchFile commits a clone of base whose first blockCount blocks are new.
func (c *Cluster) PatchFile(base File, path string, blockCount uint64) File {
	return c.CommitFile(path, c.UploadFile(base, blockCount), base)
}

// RenameFile moves file to path.
func (c *Cluster) RenameFile(file File, path string) {
	rename := &protocol.Rename{SourcePath: file.Path}
	c.commitAndRelease(c.openLease(), &protocol.Operation{Path: path, Kind: &protocol.Operation_Rename{Rename: rename}})
}

// RemovePath moves a file or directory to the trash.
func (c *Cluster) RemovePath(path string) {
	remove := &protocol.Remove{Recursive: true}
	c.commitAndRelease(c.openLease(), &protocol.Operation{Path: path, Kind: &protocol.Operation_Remove{Remove: remove}})
}

// PurgeFiles removes the files and waits until their versions are purged. No uploaded file may be pending (R4).
func (c *Cluster) PurgeFiles(files ...File) {
	for _, file := range files {
		c.RemovePath(file.Path)
	}
	for _, file := range files {
		c.WaitUntil(func() (isPurged bool) {
			c.ReadState(func(reader state.Reader) { isPurged = namespace.GetVersionRoot(reader, file.Version) == nil })
			return isPurged
		})
	}
}

// CloneFile commits cloneCount clones of file in directory.
func (c *Cluster) CloneFile(file File, directory string, cloneCount int) {
	operations := make([]*protocol.Operation, cloneCount)
	for index := range operations {
		clone := &protocol.Operation_Clone{Clone: &protocol.CloneFile{SourcePath: file.Path}}
		operations[index] = &protocol.Operation{Path: fmt.Sprint(directory, "/", index), Kind: clone}
	}
	c.commitAndRelease(c.openLease(), operations...)
}

func (c *Cluster) openLease() block.LeaseID {
	return block.LeaseID(CallCatalog(c, protocol.OpenLease, &protocol.ClientInfo{}).Lease)
}

func (c *Cluster) releaseLease(lease block.LeaseID) {
	CallCatalog(c, protocol.ReleaseLease, &protocol.ReleaseLeaseRequest{Lease: uint64(lease)})
}

// commitAndRelease returns the version of the first operation's entry.
func (c *Cluster) commitAndRelease(lease block.LeaseID, operations ...*protocol.Operation) uint64 {
	defer c.releaseLease(lease)
	for _, operation := range operations {
		operation.Precondition = &protocol.Precondition{Force: true}
	}
	transaction, _ := lease.Transactions()
	attempt := &protocol.Attempt{Transaction: uint64(transaction), Number: 1}
	result := CallCatalog(c, protocol.Commit, &protocol.CommitRequest{Attempt: attempt, Operations: operations})
	require.NoError(c.t, result.Refusal.Decode())
	return result.Files[0].Version
}
