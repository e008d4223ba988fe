package link

// PendingDispatches returns the bytes of dispatches that the peer has yet to acknowledge, with the varint before each.
func (c *Conn) PendingDispatches() (bytes int) {
	c.locked(func() { bytes = c.lane(dispatchLane).Pending() })
	return bytes
}
