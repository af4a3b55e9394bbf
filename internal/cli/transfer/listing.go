package transfer

import (
	"sync"

	"github.com/timbrel-animation/cowstore"
)

// Summary counts the files and symlinks of a tree transfer.
type Summary struct {
	CopiedFiles int   `json:"copied_files"`
	CopiedBytes int64 `json:"copied_bytes"`
	// SkippedFiles were already identical at the destination.
	SkippedFiles int `json:"skipped_files"`
	// SpecialFiles are the local sockets, FIFOs and devices, which cannot be stored.
	SpecialFiles []string  `json:"special_files,omitempty"`
	Failures     []Failure `json:"failures,omitempty"`
	// Paths are the stored paths of the files that a dry run counts as copied.
	Paths []string `json:"paths,omitempty"`
}

func (s *Summary) countFile(file *entry, options TreeOptions) {
	if file.IsIdentical {
		s.SkippedFiles++
		return
	}
	s.CopiedFiles++
	s.CopiedBytes += file.Info.Size
	if options.IsDryRun {
		s.Paths = append(s.Paths, file.Info.Path)
	}
}

// entry is one name of a tree transfer. A spool keeps its exported fields.
type entry struct {
	LocalPath string
	// Info describes the source. Its Path is the one in the cluster, in both directions.
	Info cowstore.FileInfo
	// Exists means that an upload found an entry at its destination.
	Exists bool
	// IsIdentical means that the destination differs from the source at most in its attributes.
	IsIdentical bool
	// HasChangedEntries marks a directory whose attributes an upload sets after all other entries are committed.
	HasChangedEntries bool
	hasFailed         bool

	// The remaining fields serve the planning of an upload. hasSameAttributes means that the destination has the mode
	// and the modification time of the source.
	isRoot, isParentStored, hasSameAttributes bool
	// storedSize is the size of the destination.
	storedSize int64
}

// listing holds the entries of a tree that a transfer has to process. The zero value is empty.
type listing struct {
	localRoot string
	// hasExistingRoot means that a download found a directory at localRoot.
	hasExistingRoot bool
	// preorder has each directory after its parent. postorder has it before its parent.
	preorder, postorder spool
	// files includes symlinks.
	files        spool
	summary      Summary
	summaryMutex sync.Mutex
	// addedBytes is the net growth that an upload causes.
	addedBytes int64
	// ancestors are the directories that contain the latest entry of an upload.
	ancestors []*entry
}

func (l *listing) closeSpools() {
	l.preorder.file.Close()
	l.postorder.file.Close()
	l.files.file.Close()
}
