package transport

// CountConnections returns the number of pooled connections.
func (c *Client) CountConnections() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.connections)
}

// IsConnected reports whether a call to address would use an existing connection.
func (c *Client) IsConnected(address string) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	pooled := c.connections[address]
	return pooled != nil && pooled.lifetime.Err() == nil
}
