package save

import "cmp"

// The queries of this file tell which version the handles may see.

func (h *Handle) canRead() bool { return !h.isWriter || h.opener.CanMap }

// keepsVersion reports whether the handle is entitled to an unchanging version.
func (h *Handle) keepsVersion() bool { return !h.isWriter && !h.usesLocks.Load() && !h.sharesWrites }

// CanRead reports whether some handle can read.
func (f *File) CanRead() bool { return f.hasHandle((*Handle).canRead) }

// KeepsVersion reports whether some handle is entitled to an unchanging version.
func (f *File) KeepsVersion() bool { return f.hasHandle((*Handle).keepsVersion) }

// HasOnlyReaders reports whether the file has readers, whom a writer would disturb.
func (f *File) HasOnlyReaders() bool {
	return f.hasHandle(func(h *Handle) bool { return !h.isWriter }) && !f.HasWriters()
}

// IsImmutable reports whether no handle can change or refuse the pages of the version.
func (f *File) IsImmutable() bool {
	return f.draft == nil && !f.HasOutdatedReader() && !f.hasHandle((*Handle).IsWriter)
}

// HasOutdatedReader reports whether the page cache must stay empty. The kernel would serve its pages to the mappings
// and the sendfile calls of an outdated handle without a request.
func (f *File) HasOutdatedReader() bool {
	return f.hasHandle(func(h *Handle) bool { return h.isOutdated && h.canRead() && !h.isClosed })
}

// CheckRead returns the error of a read through the handle. One that fillsCache serves all handles, and its error could
// raise SIGBUS, so it does not report the diversion of this handle's writes.
func (h *Handle) CheckRead(fillsCache bool) error {
	err := h.file.failure
	if !fillsCache {
		err = cmp.Or(err, h.getFailure())
	}
	if h.isOutdated || fillsCache && h.file.HasOutdatedReader() {
		// sendfile and page faults must not return parts of two versions either.
		err = cmp.Or(err, errOutdatedReader)
	}
	return err
}

// CanFollowAppends reports whether the file has appenders, and can move to a newer version without a conflict.
func (f *File) CanFollowAppends() bool {
	if f.draft != nil && (!f.HasOnlyAppends() || f.environment.DescribeContent().IsUnresolved) {
		return false
	}
	isEditor := func(h *Handle) bool { return h.isOpenWriter() && !h.opener.IsAppending }
	return !f.KeepsVersion() && !f.hasHandle(isEditor) && f.hasHandle((*Handle).isOpenAppender)
}

// MarkOutdatedHandles records that appends have moved the file to another version. That outdates the handles which
// neither append nor belong to one of holders, unless the version isExtended, which is called only if it matters.
func (f *File) MarkOutdatedHandles(holders []LockHolder, isExtended func() bool) {
	for _, h := range f.handles {
		h.isOutdated = h.isOutdated || !h.opener.IsAppending && !h.isOwnedByAny(holders) && !isExtended()
	}
}
