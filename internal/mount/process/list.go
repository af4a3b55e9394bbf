package process

import (
	"bytes"
	"os"
	"strconv"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// Set maps process IDs to the inode numbers of their directories in /proc, which tell a reused ID apart.
type Set map[int]uint64

// listing is the content of /proc after forkCount forks.
type listing struct {
	forkCount uint64
	processes Set
}

// listProcesses returns all processes, and possibly some that have ended. A save calls it three times, so it reads the
// directory only if a fork has happened since the last time. The kernel counts a fork after the child has appeared in
// /proc, and before the child runs or the call returns.
func (p *Proc) listProcesses() (Set, error) {
	forkCount, err := p.readForkCount()
	if err != nil {
		return nil, err
	}
	last := p.lastListing.Load()
	// An emulated /proc, such as gVisor's, always reports 0 forks.
	if last == nil || last.forkCount != forkCount || forkCount == 0 {
		last = &listing{forkCount: forkCount}
		if last.processes, err = p.readProcessDirectory(); err != nil {
			return nil, err
		}
		p.lastListing.Store(last)
	}
	return last.processes, nil
}

// readForkCount returns the number of processes and threads that have started since boot.
func (p *Proc) readForkCount() (uint64, error) {
	statistics, err := os.ReadFile(p.getRoot() + "/stat")
	if err != nil {
		return 0, err
	}
	_, remainder, _ := bytes.Cut(statistics, []byte("\nprocesses "))
	value, _, _ := bytes.Cut(remainder, []byte("\n"))
	return strconv.ParseUint(string(value), 10, 64)
}

func (p *Proc) readProcessDirectory() (Set, error) {
	directory, err := os.Open(p.getRoot())
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	processes, buffer := Set{}, make([]byte, 16<<10)
	for {
		length, err := unix.Getdents(int(directory.Fd()), buffer)
		if length <= 0 {
			return processes, err
		}
		for remaining := buffer[:length]; len(remaining) > 0; {
			var entry fuse.DirEntry
			remaining = remaining[entry.Parse(remaining):]
			if processID, err := strconv.Atoi(entry.Name); err == nil {
				processes[processID] = entry.Ino
			}
		}
	}
}
