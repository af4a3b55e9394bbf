package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/client/blockio"
	"github.com/timbrel-animation/cowstore/internal/client/session"
	"github.com/timbrel-animation/cowstore/internal/mirror/familycopy"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	// A task is one family, or several whose estimated sizes add up to at most Mirror.taskSize.
	defaultTaskSize = 8 << 20
	// minContentSize stands for the requests of a small content. A patch is estimated at one block.
	minContentSize = 64 << 10
	// maxOperationsPerStagingCommit keeps each such commit short.
	maxOperationsPerStagingCommit = 4096
	// uploadedBytesAttribute has a staged content's share of the bytes that were uploaded with it.
	uploadedBytesAttribute = "uploaded_bytes"
)

// task is the contents of some families, which one worker stages.
type task struct {
	families [][]*fileContent
	size     int64
}

// groupByFamily returns the contents that the destination lacks, in an order that does not depend on theirs.
func groupByFamily(contents []*fileContent) (families [][]*fileContent) {
	byFamily := map[block.FamilyID][]*fileContent{}
	for _, needed := range contents {
		if needed.existingPath == "" {
			byFamily[needed.root.Family] = append(byFamily[needed.root.Family], needed)
		}
	}
	for _, family := range slices.Sorted(maps.Keys(byFamily)) {
		families = append(families, slices.SortedFunc(slices.Values(byFamily[family]), func(a, b *fileContent) int {
			return cmp.Or(cmp.Compare(a.root.Pointer.ID.Transaction, b.root.Pointer.ID.Transaction),
				cmp.Compare(a.root.Pointer.ID.Sequence, b.root.Pointer.ID.Sequence), cmp.Compare(a.root.Size, b.root.Size))
		}))
	}
	return families
}

// listTasks returns independentCount tasks for the parts and for the families without any, and then those for the
// other families, which should wait for them.
func (m *Mirror) listTasks(families [][]*fileContent) (tasks []task, independentCount int) {
	var independent, dependent [][]*fileContent
	for _, family := range families {
		if whole := findSplitContent(family); whole != nil {
			independent = slices.AppendSeq(independent, slices.Chunk(whole.parts, 1))
			dependent = append(dependent, family)
		} else {
			independent = append(independent, family)
		}
	}
	tasks = m.bundleFamilies(independent)
	return append(tasks, m.bundleFamilies(dependent)...), len(tasks)
}

// findSplitContent returns the content that has parts, or nil.
func findSplitContent(family []*fileContent) *fileContent {
	if index := slices.IndexFunc(family, func(needed *fileContent) bool { return needed.parts != nil }); index >= 0 {
		return family[index]
	}
	return nil
}

// bundleFamilies returns tasks, largest first.
func (m *Mirror) bundleFamilies(families [][]*fileContent) (tasks []task) {
	singles := make([]task, len(families))
	for index, family := range families {
		singles[index] = task{[][]*fileContent{family}, estimateSize(family)}
	}
	slices.SortStableFunc(singles, func(a, b task) int { return cmp.Compare(b.size, a.size) })
	for _, single := range singles {
		if last := len(tasks) - 1; last >= 0 && tasks[last].size+single.size <= m.taskSize {
			tasks[last] = task{append(tasks[last].families, single.families...), tasks[last].size + single.size}
		} else {
			tasks = append(tasks, single)
		}
	}
	return tasks
}

func estimateSize(family []*fileContent) (size int64) {
	var largestSize int64
	for _, needed := range family {
		if size += max(min(needed.root.Size, int64(needed.root.BlockSize)), minContentSize); needed.relatives == nil {
			largestSize = max(largestSize, needed.root.Size)
		}
	}
	if findSplitContent(family) != nil {
		return size
	}
	return max(size, largestSize)
}

func describeFileError(filePath string, err error) error {
	return fmt.Errorf("copy %q: %w", filePath, err)
}

// getContentPath returns the file of the destination that has, or will have, the content.
func (m *Mirror) getContentPath(needed *fileContent) string {
	root := needed.root
	id := root.Pointer.ID
	return cmp.Or(needed.existingPath, path.Join(m.stepPath, "contents",
		fmt.Sprintf("%x-%x-%x-%x", uint64(root.Family), uint64(id.Transaction), id.Sequence, root.Size)))
}

// familyTransfer is the versions of a family that go to one family of the destination.
type familyTransfer struct {
	contents []*fileContent
	groups   []familycopy.Group
	// base is one of the references, or nil if the family is new.
	base *entry
}

// stageTask stores the task's contents in the staging directory, unless they are there. remainingBytes, which starts at
// the task's size, follows its progress.
func (s *step) stageTask(ctx context.Context, generation uint64, current task, remainingBytes *atomic.Int64) error {
	for _, family := range current.families {
		if family[0].isPart {
			if err := s.createSeed(ctx, generation, family[0].root); err != nil {
				return err
			}
		}
	}
	for {
		transfers, isLast, err := s.prepareTransfers(ctx, current, true)
		if err != nil || len(transfers) == 0 {
			return err
		}
		err = s.runTransfers(ctx, generation, transfers, remainingBytes)
		// After a conflict in this generation, another worker has staged some of the contents.
		if err == nil && isLast || err != nil && !errors.Is(err, errOperationConflict) {
			return err
		}
	}
}

// prepareTransfers returns the task's contents that are not staged. With isForCommit, it returns only what the next
// commit can take.
func (s *step) prepareTransfers(
	ctx context.Context, current task, isForCommit bool,
) (transfers []*familyTransfer, isLast bool, _ error) {
	var paths []string
	for _, family := range current.families {
		for _, needed := range family {
			paths = append(paths, s.getContentPath(needed))
			for _, relative := range needed.relatives {
				paths = append(paths, relative.path)
			}
			for _, part := range needed.parts {
				paths = append(paths, s.getContentPath(part))
			}
		}
		for _, member := range s.listMembers(family) {
			paths = append(paths, member.path)
		}
	}
	files, err := s.knownFiles.findPaths(ctx, paths)
	isLast = true
	for _, family := range current.families {
		var missing []*fileContent
		members := s.listMembers(family)
		for _, needed := range family {
			if contentPath := s.getContentPath(needed); files[contentPath] != nil {
				members = append(members, existingFile{contentPath, needed.root})
			} else {
				missing = append(missing, needed)
			}
		}
		// The other versions share blocks with the parts only through the whole.
		whole, missingCount := findSplitContent(missing), len(missing)
		if isForCommit && whole != nil {
			missing = []*fileContent{whole}
		} else if isForCommit {
			missing = missing[:min(len(missing), maxOperationsPerStagingCommit)]
		}
		isLast = isLast && len(missing) == missingCount
		added := groupContents(missing, members, files)
		if whole != nil {
			added[0].groups[0].Subtrees = s.findStagedParts(whole, added[0].base, files)
		}
		transfers = append(transfers, added...)
	}
	return transfers, isLast, err
}

// listMembers returns a new slice of the files with which family's contents are compared if they have no relatives.
func (s *step) listMembers(family []*fileContent) []existingFile {
	id := family[0].root.Family
	if family[0].isPart || findSplitContent(family) != nil {
		return []existingFile{{path: s.getSeedPath(id)}}
	}
	return slices.Clone(s.contents.members[id])
}

// findStagedParts returns those in the family of base, which may be nil.
func (s *step) findStagedParts(whole *fileContent, base *entry, files map[string]*entry) []familycopy.Reference {
	var parts []familycopy.Reference
	for _, part := range whole.parts {
		if file := files[s.getContentPath(part)]; file != nil && file.Root.Family == base.GetRoot().GetFamily() {
			parts = append(parts, familycopy.Reference{Destination: decodeRoot(file), Source: part.root})
		}
	}
	return parts
}

// groupContents compares each content with its relatives, and those without any with all members. files has the
// destination's entries of both.
func groupContents(contents []*fileContent, members []existingFile, files map[string]*entry) []*familyTransfer {
	var transfers []*familyTransfer
	addGroup := func(grouped []*fileContent, existing []existingFile) {
		group, base := familycopy.Group{}, (*entry)(nil)
		for _, needed := range grouped {
			group.Roots = append(group.Roots, needed.root)
		}
		for _, candidate := range existing {
			file := files[candidate.path]
			root := decodeRoot(file)
			// After a failback, or a restore by hand, a file can have another family or geometry than its relatives.
			if root.BlockSize == group.Roots[0].BlockSize && root.Fanout == group.Roots[0].Fanout &&
				(base == nil || base.Root.Family == file.Root.Family) {
				base = cmp.Or(base, file)
				group.References = append(group.References, familycopy.Reference{Destination: root, Source: candidate.source})
			}
		}
		index := slices.IndexFunc(transfers, func(transfer *familyTransfer) bool {
			return base == nil || transfer.base == nil || transfer.base.Root.Family == base.Root.Family
		})
		if index < 0 {
			index, transfers = len(transfers), append(transfers, &familyTransfer{})
		}
		transfer := transfers[index]
		transfer.contents, transfer.groups = append(transfer.contents, grouped...), append(transfer.groups, group)
		transfer.base = cmp.Or(transfer.base, base)
	}
	var unrelated []*fileContent
	for _, needed := range contents {
		if needed.relatives == nil {
			unrelated = append(unrelated, needed)
		} else {
			addGroup([]*fileContent{needed}, needed.relatives)
		}
	}
	if len(unrelated) > 0 {
		addGroup(unrelated, members)
	}
	return transfers
}

func (s *step) runTransfers(
	ctx context.Context, generation uint64, transfers []*familyTransfer, remainingBytes *atomic.Int64,
) error {
	transaction, err := s.destination.session.Begin(ctx)
	if err != nil {
		return err
	}
	defer transaction.Abandon()
	families, err := allocateFamilies(transaction, transfers)
	if err != nil {
		return err
	}
	upload := s.destination.blocks.NewUpload(transaction.ID, transaction.LeaseToken)
	operations := make([][]*protocol.Operation, len(transfers))
	copyContext, cancel := context.WithCancel(ctx)
	defer cancel()
	var firstError error
	var once sync.Once
	group := sched.NewGroup(s.scheduler, 0)
	for index, transfer := range transfers {
		group.Go(func() (err error) {
			operations[index], err = s.copyFamily(copyContext, upload, families[index], transfer, remainingBytes)
			if err != nil {
				once.Do(func() { firstError = describeFileError(transfer.contents[0].path, err) })
				cancel()
			}
			return err
		})
	}
	if group.Wait() != nil {
		return firstError
	}
	if err := upload.ConfirmRoutes(ctx); err != nil {
		return err
	}
	update := &protocol.MirrorUpdate{Generation: generation}
	writes := slices.Concat(operations...)
	files, err := s.commitTransaction(ctx, transaction, writes, update)
	for index, file := range files {
		file.ExtendedAttributes = writes[index].Attributes.SetExtendedAttributes
	}
	s.knownFiles.addFiles(files)
	return err
}

func allocateFamilies(transaction *session.Transaction, transfers []*familyTransfer) ([]block.FamilyID, error) {
	families := make([]block.FamilyID, len(transfers))
	for index, transfer := range transfers {
		var err error
		if families[index] = block.FamilyID(transfer.base.GetRoot().GetFamily()); transfer.base == nil {
			if families[index], err = transaction.AllocateFamily(); err != nil {
				return nil, err
			}
		}
	}
	return families, nil
}

// copyFamily returns the operations that stage the transfer's contents.
func (s *step) copyFamily(
	ctx context.Context, upload *blockio.Upload, family block.FamilyID, transfer *familyTransfer,
	remainingBytes *atomic.Int64,
) (operations []*protocol.Operation, _ error) {
	plan, err := s.copier.PlanCopy(ctx, transfer.groups)
	if err != nil {
		return nil, err
	}
	byteCount := plan.CountBytes()
	remainingBytes.Add(max(byteCount, minContentSize) - estimateSize(transfer.contents))
	copies, err := plan.Copy(ctx, upload, family, func(count int64) { remainingBytes.Add(-count) })
	if err != nil {
		return nil, err
	}
	attributes := &protocol.AttributeChanges{SetExtendedAttributes: []*protocol.ExtendedAttribute{{
		Name: uploadedBytesAttribute, Value: strconv.AppendInt(nil, byteCount/int64(len(transfer.contents)), 10),
	}}}
	for _, needed := range transfer.contents {
		operations = append(operations, &protocol.Operation{
			Path: s.getContentPath(needed), Attributes: attributes,
			Kind: &protocol.Operation_Write{Write: newWrite(copies[needed.root].Encode(), transfer.base)},
		})
	}
	return operations, nil
}

// newWrite takes a base that may be nil.
func newWrite(root *protocol.Root, base *entry) *protocol.WriteFile {
	if base == nil {
		return &protocol.WriteFile{Root: root}
	}
	return &protocol.WriteFile{Root: root, BaseVersion: base.Version, BaseChecksum: base.Root.ComputeChecksum()}
}

// findUploadedBytes returns nil unless file is a staged content.
func (m *Mirror) findUploadedBytes(file *entry) *uint64 {
	if attributes := file.ExtendedAttributes; len(attributes) == 1 && limits.ContainsPath(m.stepPath, file.Path) {
		if count, err := strconv.ParseUint(string(attributes[0].Value), 10, 64); err == nil {
			return &count
		}
	}
	return nil
}
