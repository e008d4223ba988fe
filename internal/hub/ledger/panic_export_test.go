package ledger

// DropState takes the state out of a packed command.
func DropState(packed []byte) []byte {
	var c command
	if unpack(packed, &c) == nil && c.Publish != nil {
		c.Publish.State = nil
		packed, _ = pack(c)
	}
	return packed
}
