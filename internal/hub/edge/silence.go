package edge

import (
	"context"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/model/dispatch"
)

// silentAfter leaves a page of reports one more round trip of its 3 s.
const silentAfter = 2200 * time.Millisecond

// AskUnlessSilent gives up on a link that has not even acknowledged the question, long before the link itself would end.
func (l *Links) AskUnlessSilent(ctx context.Context, cloudlet string, topic dispatch.Topic, question []byte) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if l != nil {
		if newest, ok := l.Newest(cloudlet); ok {
			go cancelOnSilence(ctx, newest, time.Now(), cancel)
		}
	}
	return l.Ask(ctx, cloudlet, topic, question)
}

// hearing is what a link tells of its peer's silence.
type hearing interface {
	RoundTrip() time.Duration
	LastHeard() time.Time
	AwaitsAck() bool
}

// cancelOnSilence keeps watching, since a packet that was under way as a link was cut is heard after the question.
func cancelOnSilence(ctx context.Context, conn hearing, asked time.Time, cancel func()) {
	patience := max(silentAfter, 3*conn.RoundTrip())
	for wait := patience; sleep.For(ctx, wait); wait = patience / 4 {
		if heard := conn.LastHeard(); heard.Before(asked) || time.Since(heard) >= patience && conn.AwaitsAck() {
			cancel()
		}
	}
}
