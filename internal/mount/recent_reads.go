package mount

import (
	"slices"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore"
)

const (
	maxRecentReadCount = 64
	recentReadTimeout  = 10 * time.Minute
)

// recentReads lists the last files that were opened for reading, in any directory. A new file may be a copy of one.
type recentReads struct {
	mutex sync.Mutex
	files []candidate
}

func (r *recentReads) addFile(info cowstore.FileInfo) {
	if info.Size < minSharedSize {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.files = slices.DeleteFunc(r.files, func(c candidate) bool { return c.info.Path == info.Path })
	r.files = append(r.files[max(0, len(r.files)+1-maxRecentReadCount):],
		candidate{info: info, openedAt: time.Now(), wasRead: true})
}

// listFiles returns copies, the latest first.
func (r *recentReads) listFiles() (files []*candidate) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.files = slices.DeleteFunc(r.files, func(c candidate) bool { return time.Since(c.openedAt) > recentReadTimeout })
	for _, c := range slices.Backward(r.files) {
		files = append(files, &c)
	}
	return files
}

// listLaterReads returns the last few files that were read after n's version. It requires n's mutex.
func (v *volume) listLaterReads(n *kernelInode) []*candidate {
	files := v.recentReads.listFiles()
	if index := slices.IndexFunc(files, func(c *candidate) bool { return c.info.Version == n.info.Version }); index >= 0 {
		files = files[:index]
	}
	return files[:min(len(files), maxComparedCandidates/2)]
}
