package link

import "time"

// A clone takes the link from its original, which would notice only at its next keep-alive. Its call is what shows the clone up.

// displaced is the link that a Conn has replaced.
type displaced struct {
	id    sessionID
	route route
}

// noteDisplaced leaves a young link to its next keep-alive, so that two machines do not displace each other all the time.
func (e *hubEnd) noteDisplaced(old *Conn, by route) {
	was := old.currentRoute()
	if old.Err() == nil && was.remote != by.remote && time.Since(old.end.(*hubEnd).began) > 2*e.member.keepAlive() {
		e.displaced.Store(&displaced{old.id, was})
	}
}

// TellDisplaced has any machine whose link this one took call again at once. A hub calls it once it knows who is on this link,
// since that call ends it.
func (c *Conn) TellDisplaced() {
	if e, atHub := c.end.(*hubEnd); atHub && e.displaced.Load() != nil {
		if was := e.displaced.Swap(nil); was != nil {
			go func() {
				e.member.mu.Lock()
				defer e.member.mu.Unlock()
				e.member.sayUnknown(was.id, was.route)
			}()
		}
	}
}
