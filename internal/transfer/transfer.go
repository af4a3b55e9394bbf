// Package transfer copies files and directory trees between the local file system and a cluster.
//
// It keeps modes, modification times, symlinks and holes. A tree transfer that was interrupted resumes when it is run
// again, because files whose block digests match on both sides are skipped.
package transfer

import (
	"context"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/timbrel-animation/cowstore"
)

// Each file in transit holds a share of memoryBudget, so that 64 small files run at once, but only two large ones,
// which are parallel internally.
const (
	memoryBudget       = 128 << 20
	minFileMemory      = 2 << 20
	maxFileMemory      = 64 << 20
	maxConcurrentFiles = memoryBudget / minFileMemory
)

// Progress observes a transfer in bytes. It must be safe for concurrent use.
type Progress interface {
	// AddTotal announces work. A stream of unknown length announces none.
	AddTotal(byteCount int64)
	// Advance reports bytes that were copied, compared or skipped.
	Advance(byteCount int64)
}

// Copier transfers files through one client.
type Copier struct {
	client   *cowstore.Client
	progress Progress
	memory   *semaphore.Weighted
}

// NewCopier returns a Copier that reports to progress.
func NewCopier(client *cowstore.Client, progress Progress) *Copier {
	return &Copier{client: client, progress: progress, memory: semaphore.NewWeighted(memoryBudget)}
}

// Summary counts the files and symlinks of a tree transfer.
type Summary struct {
	CopiedFiles int   `json:"copied_files"`
	CopiedBytes int64 `json:"copied_bytes"`
	// SkippedFiles were already identical at the destination.
	SkippedFiles int `json:"skipped_files"`
	// SpecialFiles are the local sockets, FIFOs and devices, which cannot be stored.
	SpecialFiles []string `json:"special_files,omitempty"`
}

// entry is one name of a tree transfer.
type entry struct {
	localPath string
	// info describes the source. Its Path is the one in the cluster, in both directions.
	info cowstore.FileInfo
	// existing is what an upload found at its destination, or nil.
	existing *cowstore.FileInfo
	// isIdentical means that the destination differs from the source at most in its attributes.
	isIdentical bool
}

// listing holds the entries of a tree. Each directory follows its parent.
type listing struct {
	directories []*entry
	// files includes symlinks.
	files        []*entry
	specialFiles []string
}

func (l *listing) addEntry(added *entry) {
	if added.info.Type == cowstore.TypeDirectory {
		l.directories = append(l.directories, added)
	} else {
		l.files = append(l.files, added)
	}
}

func (l *listing) buildSummary() Summary {
	summary := Summary{SpecialFiles: l.specialFiles}
	for _, file := range l.files {
		if file.isIdentical {
			summary.SkippedFiles++
		} else {
			summary.CopiedFiles++
			summary.CopiedBytes += file.info.Size
		}
	}
	return summary
}

// forEachFile runs task for files concurrently, within the memory budget, and stops at the first error.
func (c *Copier) forEachFile(ctx context.Context, files []*entry, task func(*entry) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentFiles)
	for _, file := range files {
		group.Go(func() error {
			share := min(max(file.info.Size, minFileMemory), maxFileMemory)
			if err := c.memory.Acquire(ctx, share); err != nil {
				return err
			}
			defer c.memory.Release(share)
			return task(file)
		})
	}
	return group.Wait()
}

// progressWriter reports the bytes written to it.
type progressWriter struct{ Progress }

func (w progressWriter) Write(data []byte) (int, error) {
	w.Advance(int64(len(data)))
	return len(data), nil
}
