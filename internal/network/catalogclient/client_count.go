package catalogclient

// GetClientCount returns the estimate that ObserveClientCount maintains, or 0.
func (c *Client) GetClientCount() uint64 { return c.clientCount.Load() }
