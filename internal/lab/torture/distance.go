package torture

import (
	"bytes"
	"io"
	"time"
)

// delayLine passes each write on after a fixed time, and in order.
type delayLine struct {
	delay time.Duration
	sent  chan timedBytes
}

type timedBytes struct {
	due  time.Time
	data []byte
}

// delayed returns a writer whose bytes, and whose end, reach another so much later.
func delayed(to io.WriteCloser, delay time.Duration) io.WriteCloser {
	if delay == 0 {
		return to
	}
	const mostWrites = 256 // As in TCP, only so much can be on its way.
	line := delayLine{delay, make(chan timedBytes, mostWrites)}
	go func() {
		defer to.Close()
		for next := range line.sent {
			time.Sleep(time.Until(next.due))
			_, _ = to.Write(next.data) // The sender learns of a failure when the other direction ends.
		}
	}()
	return line
}

func (l delayLine) Write(data []byte) (int, error) {
	l.sent <- timedBytes{time.Now().Add(l.delay), bytes.Clone(data)}
	return len(data), nil
}

func (l delayLine) Close() error {
	close(l.sent)
	return nil
}
