package matchmaker

import (
	"context"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/model/dispatch"
	"crest/internal/model/roaming"
)

const (
	// keptEndings is how many a leader holds, however old, for the cloudlets that have yet to hear them.
	keptEndings = 1 << 16
	// endingParts makes their share of a link a sixteenth.
	endingParts = 16
)

// bulletin is the fleet's latest endings, the oldest first. dropped counts those before them.
type bulletin struct {
	endings []heard
	dropped int
	known   map[roaming.Ending]bool
	// matterFor is how long a copy of an ended report may still count. No younger ending is dropped.
	matterFor time.Duration
}

type heard struct {
	roaming.Ending
	from string
	at   time.Time
}

// reader is how far a cloudlet has told its own endings, and been told the bulletin's. It outlasts a link.
type reader struct {
	asked roaming.Endings
	told  int
}

func (b *bulletin) add(from string, endings []roaming.Ending, now time.Time) {
	if b.known == nil {
		b.known = map[roaming.Ending]bool{}
	}
	for _, e := range endings {
		if !b.known[e] {
			b.endings, b.known[e] = append(b.endings, heard{e, from, now}), true
		}
	}
	for len(b.endings) > keptEndings && now.Sub(b.endings[0].at) > b.matterFor {
		delete(b.known, b.endings[0].Ending)
		b.endings, b.dropped = b.endings[1:], b.dropped+1
	}
}

// after returns some of the others' endings for a cloudlet that has been told so many, and how many it has been told then.
func (b *bulletin) after(told int, to string) (endings []roaming.Ending, through int) {
	for through = max(told, b.dropped); through < b.dropped+len(b.endings) && len(endings) < roaming.EndingsAtOnce; through++ {
		if e := b.endings[through-b.dropped]; e.from != to {
			endings = append(endings, e.Ending)
		}
	}
	return endings, through
}

// endingsGap is the pause after a message of endings. Most concern no other cloudlet, so the next waits an epoch unless this one was full.
func (m *Matchmaker) endingsGap(l *link, endings, bytes int) time.Duration {
	gap := l.uplink().TimeToPay(bytes, endingParts, m.epoch)
	if endings < roaming.EndingsAtOnce {
		return max(m.epoch, gap)
	}
	return gap
}

// collectEndings keeps one question for endings open on a link.
func (m *Matchmaker) collectEndings(l *link) {
	m.mu.Lock()
	question := l.reader.asked.Encode()
	m.mu.Unlock()
	l.asker.Pose(dispatch.Endings, question, func(data []byte, err error) {
		answer, malformed := roaming.DecodeEndings(data)
		if hasNewFolder := err == nil && malformed == nil && len(answer.List) == 0; hasNewFolder {
			m.change(func() { l.reader.told = 0 })
			time.AfterFunc(m.pause(l, len(data)), func() { m.collectEndings(l) })
			return
		}
		if err == nil && malformed == nil {
			m.change(func() {
				m.bulletin.add(l.cloudlet, answer.List, m.now())
				l.reader.asked = roaming.Endings{Seq: answer.Seq, Hash: answer.Hash}
			})
		} else if !l.refused(err) {
			return
		}
		time.AfterFunc(m.endingsGap(l, len(answer.List), len(data)), func() { m.collectEndings(l) })
	})
}

// spreadEndings needs the mutex. A link that has ended stays marked as spreading.
func (m *Matchmaker) spreadEndings(ctx context.Context, l *link) {
	told := l.reader.told
	endings, through := m.bulletin.after(told, l.cloudlet)
	if l.spreading = len(endings) > 0; !l.spreading {
		l.reader.told = through
		return
	}
	go func() {
		question := roaming.Endings{List: endings}.Encode()
		_, err := l.asker.Ask(ctx, dispatch.Endings, question)
		if err == nil {
			m.change(func() {
				if beginsAgain := l.reader.told != told; !beginsAgain {
					l.reader.told = through
				}
			})
		}
		if (err == nil || l.refused(err)) && sleep.For(ctx, m.endingsGap(l, len(endings), len(question))) {
			m.change(func() { l.spreading = false })
		}
	}()
}
