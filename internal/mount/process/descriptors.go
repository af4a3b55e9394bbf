package process

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// IdentifyFile follows symbolic links. It uses cached attributes, so it sends no request to any file system.
func IdentifyFile(path string) (FileID, error) {
	var stat unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC, unix.STATX_INO, &stat)
	if err != nil {
		return FileID{}, err
	}
	return FileID{unix.Mkdev(stat.Dev_major, stat.Dev_minor), stat.Ino}, nil
}

// listDescriptors returns the descriptors of a process, and the thread whose directory in /proc shows them. That of the
// main thread does not after its pthread_exit.
func (p *Proc) listDescriptors(processID int) (threadID int, descriptors []os.DirEntry, err error) {
	if descriptors, err = os.ReadDir(p.getPath(processID, "fd")); len(descriptors) > 0 {
		return processID, descriptors, err
	}
	threads, listError := os.ReadDir(p.getPath(processID, "task"))
	for _, thread := range threads {
		if threadID, _ = strconv.Atoi(thread.Name()); threadID == processID {
			continue
		}
		if descriptors, err := os.ReadDir(p.getPath(threadID, "fd")); len(descriptors) > 0 {
			return threadID, descriptors, err
		}
	}
	return processID, nil, cmp.Or(err, listError)
}

// findWritableDescriptor returns the open flags of a descriptor through which the process can write to file, or 0. It
// skips those that do not match.
func (p *Proc) findWritableDescriptor(
	processID int, file FileID, matches func(processID, descriptor, flags int) bool,
) (flags int, err error) {
	threadID, descriptors, err := p.listDescriptors(processID)
	for _, descriptor := range descriptors {
		number, _ := strconv.Atoi(descriptor.Name())
		switch flags, err := p.readOpenFlags(threadID, descriptor.Name(), file); {
		case errors.Is(err, os.ErrNotExist):
			// The descriptor has just been closed.
		case err != nil || flags&unix.O_ACCMODE != unix.O_RDONLY && matches(processID, number, flags):
			return flags, err
		}
	}
	return 0, err
}

const (
	// A thread with more than maxUncachedDescriptorCount descriptors keeps the result of a search for pathSearchBackoff
	// times its duration.
	maxUncachedDescriptorCount = 64
	pathSearchBackoff          = 20
)

type pathSearchResult struct {
	threadID  int
	isFound   bool
	expiresAt time.Time
}

// HasPathDescriptor implements FileTable.
func (p *Proc) HasPathDescriptor(threadID int, file FileID) bool {
	cache, start := &p.pathSearchResults[threadID%len(p.pathSearchResults)], time.Now()
	if last := cache.Load(); last != nil && last.threadID == threadID && start.Before(last.expiresAt) {
		return last.isFound
	}
	descriptors, _ := os.ReadDir(p.getPath(threadID, "fd"))
	isFound := slices.ContainsFunc(descriptors, func(descriptor os.DirEntry) bool {
		// The link of such a descriptor has no permission bits.
		if link, err := descriptor.Info(); err != nil || link.Mode().Perm() != 0 {
			return false
		}
		flags, _ := p.readOpenFlags(threadID, descriptor.Name(), file)
		return flags&unix.O_PATH != 0
	})
	if len(descriptors) > maxUncachedDescriptorCount {
		cache.Store(&pathSearchResult{threadID, isFound, time.Now().Add(pathSearchBackoff * time.Since(start))})
	}
	return isFound
}

func (p *Proc) isSocket(processID int, descriptor os.DirEntry) bool {
	target, _ := os.Readlink(p.getPath(processID, "fd/"+descriptor.Name()))
	return strings.HasPrefix(target, "socket:")
}

func (p *Proc) mayHaveSocket(processID int) bool {
	descriptors, err := os.ReadDir(p.getPath(processID, "fd"))
	return err != nil || slices.ContainsFunc(descriptors, func(d os.DirEntry) bool { return p.isSocket(processID, d) })
}

var queuedDescriptorPattern = regexp.MustCompile(`\nscm_fds:\s+[1-9]`)

// hasQueuedDescriptor reports whether a Unix socket of the process has an SCM_RIGHTS message that is not received yet.
func (p *Proc) hasQueuedDescriptor(processID int) bool {
	descriptors, _ := os.ReadDir(p.getPath(processID, "fd"))
	return slices.ContainsFunc(descriptors, func(descriptor os.DirEntry) bool {
		if !p.isSocket(processID, descriptor) {
			return false
		}
		info, _ := os.ReadFile(p.getPath(processID, "fdinfo/"+descriptor.Name()))
		return queuedDescriptorPattern.Match(info)
	})
}

var inodeNumberPattern = regexp.MustCompile(`\nino:\s+(\d+)`)

// readOpenFlags returns 0 if descriptor does not refer to file.
func (p *Proc) readOpenFlags(processID int, descriptor string, file FileID) (flags int, err error) {
	identity, statError := IdentifyFile(p.getPath(processID, "fd/"+descriptor))
	if statError == nil && identity != file {
		return 0, nil
	}
	info, err := os.ReadFile(p.getPath(processID, "fdinfo/"+descriptor))
	if statError != nil && err == nil {
		// Its file system has failed, or is the FUSE mount of another user. From Linux 5.14 on, info has the inode number.
		if match := inodeNumberPattern.FindSubmatch(info); match == nil || string(match[1]) == fmt.Sprint(file.InodeNumber) {
			return 0, statError
		}
		return 0, nil
	}
	if err == nil {
		_, err = fmt.Sscanf(string(info), "pos: %d\nflags: %o", new(int64), &flags)
	}
	return flags, err
}

// HasWritableMapping implements HolderFinder.
func (p *Proc) HasWritableMapping(processID int, file FileID) (bool, error) {
	mappings, err := p.listWritableMappings(processID, file)
	return len(mappings) > 0, err
}

func (p *Proc) listWritableMappings(processID int, file FileID) ([]*procfs.ProcMap, error) {
	root, err := procfs.NewFS(p.getRoot())
	if err != nil {
		return nil, err
	}
	threadID, _, _ := p.listDescriptors(processID)
	process, err := root.Proc(threadID)
	if err != nil {
		return nil, err
	}
	mappings, err := process.ProcMaps()
	return slices.DeleteFunc(mappings, func(mapping *procfs.ProcMap) bool {
		return !mapping.Perms.Shared || !mapping.Perms.Write || file != FileID{mapping.Dev, mapping.Inode}
	}), err
}
