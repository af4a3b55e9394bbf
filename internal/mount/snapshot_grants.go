package mount

// watchGrants makes the snapshots follow the user's grants from now on.
func (h *snapshotHandler) watchGrants() {
	h.startsWatch.Do(func() { go h.client.WatchRestrictions(h.ctx, h.discardAdmittedState) })
}

// discardAdmittedState drops everything that the catalog has admitted by earlier grants, so that it decides again.
// The kernel keeps the names of directories, because dropping one would make getcwd fail below it.
func (h *snapshotHandler) discardAdmittedState() {
	h.admissions.Lock()
	nodes := h.nodes.listNodes()
	for _, n := range nodes {
		if n.tree != nil && n.parent == nil {
			n.tree.clearCache()
		}
		n.pages = nil
	}
	h.listings.pages.Purge()
	h.snapshotReaders.closeIdleReaders()
	h.admissions.Unlock()
	// Each notification fails only if the kernel has already forgotten the node.
	for _, n := range nodes {
		switch {
		case n.isDirectory:
			h.server.InodeNotify(n.id, 0, 0)
		case n.tree != nil:
			h.server.EntryNotify(n.key.parentID, n.key.name)
		}
	}
}
