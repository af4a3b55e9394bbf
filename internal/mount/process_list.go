package mount

import (
	"bytes"
	"maps"
	"os"
	"strconv"
	"sync/atomic"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// processSet maps process IDs to the inode numbers of their directories in /proc, which tell a reused ID apart.
type processSet map[int]uint64

// processListing is the content of /proc after forkCount forks.
type processListing struct {
	forkCount uint64
	processes processSet
}

var lastProcessListing atomic.Pointer[processListing]

// listProcesses returns all processes, and possibly some that have ended. A save calls it three times, so it reads the
// directory only if a fork has happened since the last time. The kernel counts a fork after the child has appeared in
// /proc, and before the child runs or the call returns.
func listProcesses() (processSet, error) {
	forkCount, err := readForkCount()
	if err != nil {
		return nil, err
	}
	listing := lastProcessListing.Load()
	// An emulated /proc, such as gVisor's, always reports 0 forks.
	if listing == nil || listing.forkCount != forkCount || forkCount == 0 {
		listing = &processListing{forkCount: forkCount}
		if listing.processes, err = readProcessDirectory(); err != nil {
			return nil, err
		}
		lastProcessListing.Store(listing)
	}
	return maps.Clone(listing.processes), nil
}

// readForkCount returns the number of processes and threads that have started since boot.
func readForkCount() (uint64, error) {
	statistics, err := os.ReadFile(getProcRoot() + "/stat")
	if err != nil {
		return 0, err
	}
	_, remainder, _ := bytes.Cut(statistics, []byte("\nprocesses "))
	value, _, _ := bytes.Cut(remainder, []byte("\n"))
	return strconv.ParseUint(string(value), 10, 64)
}

func readProcessDirectory() (processSet, error) {
	directory, err := os.Open(getProcRoot())
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	processes, buffer := processSet{}, make([]byte, 16<<10)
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
