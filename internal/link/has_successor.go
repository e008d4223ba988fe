package link

// HasSuccessor reports, at a cloudlet, whether CopyToSuccessor has a hub to send to.
func (c *Conn) HasSuccessor() bool {
	d := c.end.(*cloudletEnd).dialer
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.successorsTarget() != nil
}
