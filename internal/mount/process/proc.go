package process

import (
	"fmt"
	"sync/atomic"

	"github.com/prometheus/procfs"
)

// Proc is the Inspector of this machine. The zero value is ready for use.
type Proc struct {
	// GetRoot, unless it is nil, is called once for each access to /proc, so that a test can make one access fail.
	GetRoot func() string

	lastListing atomic.Pointer[listing]
	// pathSearchResults is indexed by thread ID modulo its length.
	pathSearchResults [4096]atomic.Pointer[pathSearchResult]
}

func (p *Proc) getRoot() string {
	if p.GetRoot != nil {
		return p.GetRoot()
	}
	return procfs.DefaultMountPoint
}

func (p *Proc) getPath(threadID int, name string) string {
	return fmt.Sprintf("%s/%d/%s", p.getRoot(), threadID, name)
}
