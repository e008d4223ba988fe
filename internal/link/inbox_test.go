package link

import (
	"bytes"
	"io"
	"testing"
	"testing/synctest"
	"time"
)

func TestAHandlerGetsEveryMessageInOrderAndThenTheEnd(t *testing.T) {
	simulate(t, daily, func(t *testing.T, r *rig) {
		s := r.add(512, 0, satellite(512, 0.05))
		r.startHub()
		up, down := s.connect(time.Minute)
		var got []byte
		ends := 0
		for n := range byte(20) {
			if must(0, up.Send([]byte{n})); n == 4 { // some are waiting by then
				time.Sleep(time.Minute)
				down.Handle(func(msg []byte, err error) {
					if time.Sleep(time.Second); err != nil {
						ends++
					} else if ends == 0 {
						got = append(got, msg...)
					}
				})
			}
			time.Sleep(time.Duration(n%3) * time.Second)
		}
		time.Sleep(time.Minute)
		down.Close()
		time.Sleep(time.Minute)
		synctest.Wait()
		if want := []byte{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19}; !bytes.Equal(got, want) || ends != 1 {
			t.Errorf("it got %v, and %d ends", got, ends)
		}
	})
}

func TestAStreamSaysOnceWhenItCanBeRead(t *testing.T) {
	for _, ending := range []string{"data", "abort", "close"} {
		simulateAs(t, ending, daily, func(t *testing.T, r *rig) {
			s := r.add(512, 0, satellite(512, 0))
			r.startHub()
			up, down := s.connect(time.Minute)
			watch, read := request(down, 1), make(chan error, 2)
			watch.AfterReadable(func() { _, err := io.ReadAll(watch); read <- err })
			reply := must(up.AcceptBulk(r.within(time.Minute)))
			if time.Sleep(time.Minute); len(read) > 0 {
				t.Fatal("a silent stream was read")
			}
			map[string]func(){"data": func() { must(reply.Write([]byte{1})); reply.Close() }, "abort": reply.Abort, "close": func() { up.Close() }}[ending]()
			time.Sleep(time.Minute)
			down.Close()
			if synctest.Wait(); len(read) != 1 || (<-read == nil) != (ending == "data") {
				t.Error("it was not read once, with the right result")
			}
		})
	}
}
