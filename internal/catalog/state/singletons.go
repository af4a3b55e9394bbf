package state

// singletonCache has the rows whose key is only a prefix, such as counters. A commit reads about fifteen. It is valid
// for one batch of the applier.
type singletonCache struct {
	// owner is the view of that batch. A copy of it may see other writes, and bypasses the cache.
	owner *view
	// isKnown and rows are indexed by prefix.
	isKnown [256]bool
	rows    [256]row
}

// attachView begins the batch of owner.
func (c *singletonCache) attachView(owner *view) {
	c.owner, owner.singletons = owner, c
	clear(c.isKnown[:])
}

func (c *singletonCache) getRow(key []byte) row {
	if prefix := key[0]; !c.isKnown[prefix] {
		c.rows[prefix], c.isKnown[prefix] = c.owner.findRow(key), true
	}
	return c.rows[key[0]]
}

// forgetRow follows a write of key, or its rollback. c may be nil.
func (c *singletonCache) forgetRow(key []byte) {
	if c != nil && len(key) == 1 {
		c.isKnown[key[0]] = false
	}
}
