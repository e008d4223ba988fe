package lane

import (
	"fmt"
	"testing"
	"time"
)

// This is version 5 of the link. Another encoding, or another erasure code in the
// library, is another version: raise it in link/handshake.go, and record this again.
func TestAPacketAndItsCodeAreAsRecorded(t *testing.T) {
	pieces := code{need: 2, spare: 3}.split(Piece{Segment: 3, Data: []byte("segment")})
	p := Packet{Ask: true, Ack: &Ack{Echo: 4, Hold: time.Second, At: 0x1234, Next: 2, Later: 5}, Clock: time.Unix(1_800_000_000, 0), Piece: &pieces[4]}
	if got := fmt.Sprintf("%x", p.Encode()); got != "79041234e807050518fae27693b400000324012b492bc4" {
		t.Errorf("it is now %s", got)
	}
}
