package state

const rowOverhead = 64

// rowCache holds the rows that commands used recently, including absent ones. Only the applying goroutine uses it, so
// it has no locks: when the current generation is full, it replaces the previous one.
type rowCache struct {
	generationSize    int
	currentSize       int
	current, previous map[string]row
}

func (c *rowCache) get(key []byte) (row, bool) {
	found, ok := c.current[string(key)]
	if !ok {
		if found, ok = c.previous[string(key)]; ok {
			c.put(string(key), found)
		}
	}
	return found, ok
}

func (c *rowCache) put(key string, next row) {
	if c.current == nil || c.currentSize >= c.generationSize {
		c.previous, c.current, c.currentSize = c.current, make(map[string]row, len(c.current)), 0
	}
	c.current[key] = next
	c.currentSize += len(key) + len(next.value) + rowOverhead
}

func (c *rowCache) reset() { c.current, c.previous = nil, nil }
