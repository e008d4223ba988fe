package peers

import (
	"net"
	"slices"
	"time"

	"golang.org/x/time/rate"
)

// A ranking's entry takes a thin line for a second or more. If it stood in the line's own queue, the heartbeats behind it would come
// too late for the leader's lease. So long writes to far hubs leave in pieces, at the line's rate, and short ones go between those.

const (
	// pacedShare leaves some of the line to the links' acknowledgements.
	pacedShare = 0.9
	// A connection may send shortBytes without waiting, four times a second. That is a heartbeat, a vote, a poll, or the answer to one.
	shortBytes = 1000
	// A segment has up to segmentBytes, and headerBytes more at IP level.
	segmentBytes, headerBytes = 1448, 52
	pieceBytes                = 2 * segmentBytes
)

// pacedConn is a TCP connection to another hub. It counts all that it sends against the hub's line.
type pacedConn struct {
	net.Conn
	spare *Spare
	short *rate.Limiter
}

func (s *Spare) pace(tcp net.Conn) net.Conn {
	return pacedConn{tcp, s, rate.NewLimiter(4*shortBytes, shortBytes)}
}

func (c pacedConn) Write(data []byte) (written int, _ error) {
	if !c.spare.IsScarce() {
		return c.Conn.Write(data)
	}
	line := c.spare.line.Load()
	for piece := range slices.Chunk(data, pieceBytes) {
		ipBytes := len(piece) + 2*headerBytes // of two segments, or of one and the acknowledgement of its answer
		if turn := line.paced.ReserveN(time.Now(), ipBytes); !c.short.AllowN(time.Now(), len(data)) {
			line.leaveRoom(ipBytes)
			time.Sleep(turn.Delay())
		}
		line.Sent(ipBytes)
		n, err := c.Conn.Write(piece)
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}

// leaveRoom follows a piece of a long write with a gap, which gives the links a third of the line while they need it. A long entry would
// else hold back their acknowledgements until the whole fleet looked for another leader. Nothing yields while a ranking is due.
func (l *sharedLine) leaveRoom(bytes int) {
	if l.LinksWait != nil && l.LinksWait() && !l.RankingDue() {
		l.paced.ReserveN(time.Now(), bytes/2)
	}
}
