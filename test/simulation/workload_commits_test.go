package simulation

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
)

// commit builds a transaction together with its model.
type commit struct {
	*operation
	intent
	transaction *cowstore.Transaction
	// keptFile, if set, has the KeepOpen option.
	keptFile *cowstore.File
}

// newCommitOperation returns an operation that commits what build adds to a transaction.
func newCommitOperation(build func(*commit) error) func(*operation) error {
	return func(o *operation) error {
		c, err := o.beginCommit()
		if err != nil {
			return err
		}
		defer c.transaction.Abort()
		if err := build(c); err != nil {
			return err
		}
		o.sleepSometimes(0.15)
		if err := c.submitTransaction(); err != nil || c.keptFile == nil || c.keptFile.Committed() == nil {
			return err
		}
		defer c.keptFile.Committed().Close()
		return o.verifyReader(c.keptFile.Committed())
	}
}

func (o *operation) beginCommit() (*commit, error) {
	transaction, err := o.library.Begin(o.ctx)
	if err != nil {
		return nil, err
	}
	c := &commit{operation: o, transaction: transaction}
	o.oracle.namespace.intents[uint64(transaction.ID())] = &c.intent
	return c, nil
}

func (c *commit) commitOnce() error {
	_, err := c.transaction.Commit(c.ctx)
	c.oracle.namespace.checkOutcome(&c.intent, err)
	return err
}

// submitTransaction commits, repeats a commit that found no quorum, and resolves an unknown outcome.
func (c *commit) submitTransaction() error {
	err := c.commitOnce()
	if errcode.Classify(err) == errcode.NoQuorum && c.DrawBool(0.5) {
		c.sleepWithinFaultPhase(c.process, c.DrawDuration(time.Second, time.Hour))
		c.isRefused = false
		return c.submitTransaction()
	}
	c.releasePins()
	if err == nil && c.keptFile == nil && c.DrawBool(0.1) {
		// As after a crash of the caller, ask again when the catalog may have dropped the result.
		c.sleepWithinFaultPhase(c.process, c.DrawDuration(time.Minute, time.Hour))
		_, resolveError := c.library.Resolve(c.ctx, c.transaction.ID())
		c.oracle.namespace.checkOutcome(&c.intent, resolveError)
	}
	c.countEventIf(errors.Is(err, cowstore.ErrLeaseExpired), eventCommitAfterExpiry)
	c.countEventIf(err == nil && c.Now()-c.pin.startTime > 4*time.Hour, eventLongTransaction)
	for tryCount := 0; tryCount < 3 && errors.Is(err, cowstore.ErrOutcomeUnknown); tryCount++ {
		c.sleepWithinFaultPhase(c.process, c.DrawDuration(time.Second, 2*time.Hour))
		_, err = c.library.Resolve(c.ctx, c.transaction.ID())
		c.oracle.namespace.checkOutcome(&c.intent, err)
		c.countEventIf(err == nil, eventUnknownCommitted)
		c.countEventIf(c.isRefused, eventUnknownRefused)
	}
	return err
}

func (c *commit) expectEffect(added effect) { c.effects = append(c.effects, added) }

// expectWrite models a write that requires path to be at version, or absent if that is 0.
func (c *commit) expectWrite(path string, version uint64, content fileContent) {
	c.expectEffect(func(files fileTable) error {
		if current, exists := files[path]; current.version != version || exists != (version != 0) {
			return fmt.Errorf("%s was at version=%d, expected %d", path, current.version, version)
		}
		return nil
	})
	c.expectForcedWrite(path, content)
}

func (c *commit) expectForcedWrite(path string, content fileContent) {
	c.expectEffect(func(files fileTable) error {
		files[path] = fileState{content: content}
		return nil
	})
}

// pinBase returns the version that file derives from, which is empty for a new file.
func (c *commit) pinBase(file *cowstore.File) *versionRecord {
	if base, hasBase := file.Base(); hasBase {
		c.oracle.protection.openFiles = append(c.oracle.protection.openFiles, openFile{c.pin, file})
		return c.findVersion(base.Version)
	}
	return &versionRecord{}
}

func (c *commit) writeEdits(file *cowstore.File, edits []edit) (err error) {
	for _, next := range edits {
		if next.data == nil {
			err = file.Truncate(next.offset)
		} else {
			_, err = file.WriteAt(next.data, next.offset)
		}
		if err == nil && c.DrawBool(0.3) {
			err = file.Flush()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// overwriteFile edits a file that has the Force option.
func (c *commit) overwriteFile(path string, file *cowstore.File, edits []edit) error {
	c.expectForcedWrite(path, c.pinBase(file).content.applyEdits(edits))
	return c.writeEdits(file, edits)
}

func (c *commit) createFile() error {
	return c.createFileWithEdits(c.pickWorkPath(), slices.Concat(drawEdits(c.Random, 0), drawEdits(c.Random, 0)))
}

// rewriteAsNewFamily keeps a file's content, so that a concurrent edit can be rebased onto another family.
func (c *commit) rewriteAsNewFamily() error {
	path := c.pickPath(workDirectory)
	content := c.oracle.namespace.getCurrent()[path].content
	edits := []edit{{offset: content.size}}
	for _, index := range content.listIndexes() {
		edits = append(edits, edit{index * blockSize, []byte(content.blocks[index])})
	}
	return c.createFileWithEdits(path, edits)
}

func (c *commit) createFileWithEdits(path string, edits []edit) error {
	file, err := c.transaction.Create(c.ctx, path, cowstore.Force())
	if err != nil {
		return err
	}
	return c.overwriteFile(path, file, edits)
}

func (c *commit) cloneFile() error {
	source, version := c.pickEarlierVersion()
	if c.DrawBool(0.7) {
		source, version = c.pickPath("/"), 0
	}
	path := c.pickWorkPath()
	file, err := c.transaction.Clone(c.ctx, source, path, cowstore.SourceVersion(version),
		cowstore.Force(), cowstore.KeepOpen())
	if err != nil {
		return err
	}
	c.keptFile = file
	return c.overwriteFile(path, file, drawEdits(c.Random, file.Size()))
}

func (c *commit) editWithForce() error {
	path := c.pickPath(workDirectory)
	file, err := c.transaction.Edit(c.ctx, path, cowstore.Force())
	if err != nil {
		return err
	}
	return c.overwriteFile(path, file, drawEdits(c.Random, file.Size()))
}

func (c *commit) editStrictly() error {
	path := c.pickPath("/")
	file, err := c.transaction.Edit(c.ctx, path)
	if err != nil {
		return err
	}
	base, edits := c.pinBase(file), drawEdits(c.Random, file.Size())
	c.expectWrite(path, base.id, base.content.applyEdits(edits))
	return c.writeEdits(file, edits)
}

// replaceFile rewrites some blocks unchanged, which keeps the pointers of the base.
func (c *commit) replaceFile() error {
	path := c.pickWorkPath()
	file, err := c.transaction.Replace(c.ctx, path)
	if err != nil {
		return err
	}
	base, edits := c.pinBase(file), drawEdits(c.Random, 0)
	for _, index := range base.content.listIndexes() {
		if c.DrawBool(0.5) {
			edits = append(edits, edit{index * blockSize, base.content.readBlock(index)})
		}
	}
	c.expectWrite(path, base.id, fileContent{}.applyEdits(edits))
	return c.writeEdits(file, edits)
}

func (c *commit) editWithMerge() error { return c.editConcurrently(cowstore.Merge(), eventMerged) }

func (c *commit) editWithRebase() error { return c.editConcurrently(cowstore.Rebase(), eventRebased) }

// editConcurrently counts event if the edit commits on top of another commit.
func (c *commit) editConcurrently(mode cowstore.OperationOption, event string) error {
	path := c.pickPath("/")
	file, err := c.transaction.Edit(c.ctx, path, mode)
	if err != nil {
		return err
	}
	base, edits := c.pinBase(file), drawEdits(c.Random, file.Size())
	c.expectEffect(func(files fileTable) error {
		current, exists := files[path]
		if !exists || !canMerge(base.content, current.content, edits) {
			return fmt.Errorf("its edit of %s overwrote a change made since base version %d", path, base.id)
		}
		c.countEventIf(current.version != base.id, event)
		files[path] = fileState{content: current.content.applyEdits(edits)}
		return nil
	})
	return c.writeEdits(file, edits)
}

// patchWithMerge scatters short writes over the first blocks, whose slots then reach their bounds.
func (c *commit) patchWithMerge() error {
	path := c.pickPath("/")
	file, err := c.transaction.Edit(c.ctx, path, cowstore.MergeAppends())
	if err != nil {
		return err
	}
	base, edits := c.pinBase(file), make([]edit, pickRandom(c.Random, 1, 2, 6))
	size := base.content.size
	if size == 0 {
		return errcode.NotFound
	}
	for index := range edits {
		offset, data := c.Random.Int64N(min(size, 3*blockSize)), drawData(c.Random)
		edits[index] = edit{offset, data[:min(int64(len(data)), size-offset, blockSize/2)]}
	}
	if c.DrawBool(0.4) {
		// The same content in other blocks makes concurrent patches stale, without a conflict.
		edits = nil
		for index := int64(0); index < 3 && index*blockSize < size; index++ {
			data := base.content.readBlock(index)
			edits = append(edits, edit{index * blockSize, data[:max(1, len(data)-c.Random.IntN(2))]})
		}
	}
	c.expectEffect(func(files fileTable) error {
		current, exists := files[path]
		grownBase := fileContent{max(size, current.content.size), base.content.blocks}
		if !exists || !canMerge(grownBase, current.content, edits) {
			return fmt.Errorf("its patch of %s overwrote a change made since base version %d", path, base.id)
		}
		c.countEventIf(current.content.size > size, eventPatchOnGrownFile)
		files[path] = fileState{content: current.content.applyEdits(edits)}
		return nil
	})
	return c.writeEdits(file, edits)
}

// appendWithMerge expects its bytes at the end of whichever version it commits on.
func (c *commit) appendWithMerge() error {
	path := c.pickPath("/")
	file, err := c.transaction.Edit(c.ctx, path, cowstore.MergeAppends())
	if err != nil {
		return err
	}
	base, data := c.pinBase(file), drawData(c.Random)
	c.expectEffect(func(files fileTable) error {
		current, exists := files[path]
		if !exists || current.content.size < base.content.size {
			return fmt.Errorf("%s was removed or truncated since base version %d", path, base.id)
		}
		c.countEventIf(current.content.size > base.content.size, eventAppendMoved)
		files[path] = fileState{content: current.content.applyEdits([]edit{{current.content.size, data}})}
		return nil
	})
	return c.writeEdits(file, []edit{{base.content.size, data}})
}

func (c *commit) renameFile() error {
	source, destination := c.pickPath(workDirectory), c.pickWorkPath()
	c.expectEffect(func(files fileTable) error {
		moved, err := takeFile(files, source)
		if _, exists := files[destination]; exists {
			moved.version = 0
		}
		files[destination] = moved
		return err
	})
	return c.transaction.Rename(source, destination, cowstore.Force())
}

func (c *commit) removeFile() error {
	path := c.pickPath(workDirectory)
	c.expectEffect(func(files fileTable) error {
		_, err := takeFile(files, path)
		return err
	})
	return c.transaction.Remove(path)
}

func takeFile(files fileTable, path string) (fileState, error) {
	file, exists := files[path]
	if !exists {
		return file, fmt.Errorf("%s did not exist", path)
	}
	delete(files, path)
	return file, nil
}

func (c *commit) restoreVersion() error {
	path, version := c.pickEarlierVersion()
	if version == 0 {
		return errcode.NotFound
	}
	c.expectForcedWrite(path, c.oracle.protection.versions[uint64(version)].content)
	return c.transaction.Restore(path, cowstore.SourceVersion(version))
}

// pickClone returns the path of a directory clone, which may have been removed or may never have committed.
func (o *operation) pickClone() string {
	return fmt.Sprintf("%s/%d", cloneDirectory, o.Random.IntN(max(len(o.oracle.namespace.clones), 1)))
}

func (c *commit) removeDirectory() error {
	directory, trash := c.pickClone(), c.oracle.namespace.trash
	c.expectEffect(func(files fileTable) error {
		trash[directory] = files.selectDirectory(directory)
		for name := range trash[directory] {
			delete(files, directory+"/"+name)
		}
		return nil
	})
	return c.transaction.Remove(directory, cowstore.Recursive())
}

func (c *commit) restoreDirectory() error {
	directory := c.pickClone()
	c.expectEffect(func(files fileTable) error {
		for name, file := range c.oracle.namespace.trash[directory] {
			files[directory+"/"+name] = file
		}
		return nil
	})
	return c.transaction.Restore(directory, cowstore.Recursive())
}

func (c *commit) changeSeveralFiles() error {
	steps := []func() error{
		c.createFile, c.createFile, c.cloneFile, c.editStrictly, c.editWithRebase, c.replaceFile, c.renameFile, c.removeFile,
	}
	for _, index := range c.Random.Perm(len(steps))[:2+c.Random.IntN(3)] {
		if err := steps[index](); err != nil {
			return err
		}
	}
	return nil
}
