package peers

import (
	"io"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// thinLine is a queue before a line of 2 Mbit/s.
type thinLine struct {
	net.Conn
	mu     sync.Mutex
	idleAt time.Time
}

const thinRate = 250_000

func (l *thinLine) Write(data []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	ipBytes := len(data) + (len(data)+segmentBytes-1)/segmentBytes*headerBytes
	l.idleAt = time.Now().Add(max(time.Until(l.idleAt), 0) + time.Duration(ipBytes)*time.Second/thinRate)
	return len(data), nil
}

func (l *thinLine) queue() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	return time.Until(l.idleAt)
}

func TestAHeartbeatWaitsBehindNoOtherStream(t *testing.T) {
	const total = 500_000
	for _, writeSize := range []int{200, 16_000, total} {
		synctest.Test(t, func(t *testing.T) {
			line, spare, began := &thinLine{}, &Spare{}, time.Now()
			spare.Share(Line{Kbps: thinRate * 8 / 1000, IsFar: func() bool { return true }, Sent: func(int) {}})
			var streams sync.WaitGroup
			for range 2 {
				streams.Go(func() {
					for conn, left := spare.pace(line), total; left > 0; left -= writeSize {
						_, _ = conn.Write(make([]byte, writeSize))
					}
				})
			}
			for beats := spare.pace(line); time.Since(began) < 3*time.Second; time.Sleep(250 * time.Millisecond) {
				sent := time.Now()
				if _, _ = beats.Write(make([]byte, 300)); time.Since(sent)+line.queue() > 40*time.Millisecond {
					t.Errorf("beside writes of %d bytes, a heartbeat waits %v", writeSize, time.Since(sent)+line.queue())
				}
			}
			if streams.Wait(); writeSize > segmentBytes && time.Since(began) > 2*total*time.Second/thinRate*5/4 {
				t.Errorf("writes of %d bytes took %v", writeSize, time.Since(began))
			}
		})
	}
}

func TestAnEntryGetsThroughHoweverLongItWaitsForTheLine(t *testing.T) {
	const size = 1 << 20
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		defer near.Close()
		go func() {
			_, _ = io.CopyN(io.Discard, far, size)
			time.Sleep(time.Second)
			_, _ = far.Write([]byte{1})
		}()
		spare := &Spare{}
		spare.Share(Line{Kbps: 200, IsFar: func() bool { return true }, Sent: func(int) {}})
		conn := &patientConn{Conn: spare.pace(near), spare: spare}
		_ = conn.SetDeadline(time.Now().Add(2 * time.Second))
		_, sending := conn.Write(make([]byte, size))
		if _, answer := conn.Read(make([]byte, 1)); sending != nil || answer != nil {
			t.Error(sending, answer)
		}
	})
}

func TestALongEntryLeavesTheLinksAThirdOfTheLineUnlessARankingIsDue(t *testing.T) {
	const size = 1 << 20
	for _, c := range []struct {
		isDue, linksWait bool
		share            float64
	}{{false, false, 0.9}, {false, true, 0.6}, {true, true, 0.9}} {
		synctest.Test(t, func(t *testing.T) {
			spare, began, sent := &Spare{}, time.Now(), 0
			spare.Share(Line{
				Kbps: thinRate * 8 / 1000, IsFar: func() bool { return true }, Sent: func(bytes int) { sent += bytes }, RankingDue: func() bool { return c.isDue },
				LinksWait: func() bool { return c.linksWait },
			})
			_, _ = spare.pace(&thinLine{}).Write(make([]byte, size))
			if share := float64(sent) / thinRate / time.Since(began).Seconds(); share < c.share-0.02 || share > c.share+0.02 {
				t.Errorf("%+v: it took %.2f of the line", c, share)
			}
		})
	}
}
