package link

// CallRoom returns how many bytes the epoch's budget has left for dispatches. While that is less than wanted, ask again within a second, and photos take none of it.
func (d *Dialer) CallRoom(wanted int) int { return d.account.CallRoom(wanted) }
