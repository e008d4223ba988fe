package alarm

import (
	"errors"
	"sync"
	"testing"
	"time"

	"crest/internal/base/knownbug"
	"crest/internal/model/call"
)

// answeringLink confirms its frames as a hub does: when one asks, and a round trip later.
type answeringLink struct {
	codec  call.Codec
	frames uint64
	notes  chan []byte
}

func (l *answeringLink) Send(frame []byte) (int64, error) {
	if l.frames++; must(l.codec.Decode(frame)).Confirm {
		news := (&call.News{Confirmed: l.frames}).Encode()
		time.AfterFunc(600*time.Millisecond, func() { l.notes <- news })
	}
	return 0, nil
}

func (*answeringLink) Delivered() int64       { return 0 }
func (l *answeringLink) Notes() <-chan []byte { return l.notes }

func TestAReceiptsFirstCheckSaysThatItsCallHasLeft(t *testing.T) {
	deniesIt := func(checkedBefore bool) error {
		return inBubble(t, func(b *bench) error {
			var streaming sync.WaitGroup
			link := &answeringLink{notes: make(chan []byte, 99)}
			streaming.Go(func() { _ = b.alarm.Stream(b.Context(), b.cursor.Encode(), link) }) // It ends with the test.
			b.Cleanup(streaming.Wait)
			b.save(ticks("ana", atElm, ""))
			if time.Sleep(10 * time.Second); checkedBefore {
				b.alarm.HasLeft(1)
			}
			if time.Sleep(10 * time.Second); !b.alarm.HasLeft(1) {
				return errors.New("20 s after it was sent, the call is said not to have left")
			}
			return nil
		})
	}
	must(0, deniesIt(true))
	knownbug.Always(t, "first-check-says-not-left", deniesIt(false))
}
