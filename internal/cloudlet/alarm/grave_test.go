package alarm

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
	"crest/internal/cloudlet/store"
	"crest/internal/link/budget"
	"crest/internal/model/call"
	"crest/internal/model/plight"
	"crest/internal/model/report"
)

const dyingBaby = "My baby is not breathing, 7 Quillfeather Lane"

// The model: a call goes ahead of all lesser ones but for one in eight, which is the oldest, and no later word overtakes its sender's call.
func TestTheGravestCallGoesFirstAndNoneStarves(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		q, now, waiting, passedOver := newQueue("", time.Minute), time.Unix(1e9, 0), []call.Call{}, 0
		sinceOldest := 0
		add := func(c call.Call) {
			now = now.Add(time.Millisecond)
			c.Seq, c.Received = uint64(now.UnixMilli()), now
			q.add(&c, newVoice, 0, now)
			waiting = append(waiting, c)
		}
		for n := range rapid.IntRange(1, 300).Draw(t, "steps") {
			if rapid.IntRange(0, 2).Draw(t, "sends") < 2 {
				c := call.Call{Reporter: fmt.Sprint("phone-", n), Ticked: rapid.Bool().Draw(t, "ticked")}
				if rapid.Bool().Draw(t, "dying") {
					c.Plight.Signs = plight.Dying
				}
				if add(c); rapid.Bool().Draw(t, "adds an address") {
					c.House, c.Corrects = "#7 quillfeather", 1
					add(c)
				}
				continue
			}
			it, _ := q.take(lastTurn)
			if len(waiting) == 0 {
				continue
			}
			i := slices.IndexFunc(waiting, func(c call.Call) bool { return c.Seq == it.seq })
			taken := waiting[i]
			if passedOver++; slices.ContainsFunc(waiting, func(c call.Call) bool { return c.Gravity() < taken.Gravity() }) {
				if passedOver <= longestStreak {
					t.Fatalf("%+v passes a graver call again after %d", taken, passedOver)
				}
				passedOver = 0
			}
			if sinceOldest++; i == 0 || taken.Gravity() == call.Ordinary {
				sinceOldest = 0
			}
			if overtakes := i > 0 && waiting[i-1].Reporter == taken.Reporter; overtakes || sinceOldest > longestStreak {
				t.Fatalf("%+v goes while %+v waits", taken, waiting[:i])
			}
			waiting = slices.Delete(waiting, i, i+1)
		}
	})
}

func TestOnlyADevicesFirstGraveCallsPassOthersAndTheyTakeTheirAddressAlong(t *testing.T) {
	q, now, seq := newQueue("", time.Minute), time.Now(), uint64(0)
	add := func(c call.Call) uint64 {
		seq++
		c.Seq, c.Received, c.Text = seq, now, fmt.Sprint(seq)
		q.add(&c, newVoice, 0, now)
		return seq
	}
	var want []uint64
	for n := range 40 {
		add(call.Call{Reporter: fmt.Sprint("phone-", n)})
		add(call.Call{Reporter: "desk"})
		add(call.Call{Reporter: "ticker", Ticked: true})
	}
	dying := plight.Plight{Signs: plight.Dying}
	want = append(want, add(call.Call{Reporter: "desk", Plight: dying}), add(call.Call{Reporter: "ana", Plight: dying}))
	want = append(want, add(call.Call{Reporter: "ana", Says: call.FollowUp, Where: call.Where{House: "#12 elm"}}))
	want = append(want, 1, add(call.Call{Reporter: "phone-0", Plight: dying, Corrects: 1}))
	for _, seq := range want {
		if it, _ := q.take(lastTurn); it.seq != seq {
			t.Fatalf("%d goes in place of %d", it.seq, seq)
		}
	}
	if ticks := q.waitingAs(call.Ticked); ticks != usualRun {
		t.Errorf("%d of one device's ticks go first", ticks)
	}
}

// meteredLink delivers a frame once the calls' half of a budget has room for it, and in order.
type meteredLink struct {
	mu      sync.Mutex
	limit   int
	window  time.Duration
	codec   call.Codec
	frames  uint64
	charges []meteredFrame
	arrived map[string]time.Time
	texts   map[string][]string
	notes   chan []byte
}

type meteredFrame struct {
	bytes int
	at    time.Time
}

func (l *meteredLink) roomAt(at time.Time) int {
	room := l.limit
	for _, f := range l.charges {
		if at.Sub(f.at) < l.window {
			room -= f.bytes + batchOverhead
		}
	}
	return room
}

func (l *meteredLink) room(int) int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.roomAt(time.Now())
}

func (l *meteredLink) Send(frame []byte) (end int64, _ error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	at := time.Now()
	for l.roomAt(at) < len(frame)+batchOverhead {
		at = at.Add(time.Second)
	}
	l.charges, l.frames = append(l.charges, meteredFrame{len(frame), at}), l.frames+1
	if f := must(l.codec.Decode(frame)); f.Batch != nil {
		for _, c := range f.Batch.Calls {
			if l.arrived[c.Reporter] = at; !at.After(time.Now()) {
				l.texts[c.Reporter] = append(l.texts[c.Reporter], c.Text)
			}
		}
	}
	l.notes <- (&call.News{Confirmed: l.frames}).Encode()
	return int64(l.frames), nil
}

func (l *meteredLink) Delivered() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return int64(len(slices.DeleteFunc(slices.Clone(l.charges), func(f meteredFrame) bool { return f.at.After(time.Now()) })))
}

func (l *meteredLink) Notes() <-chan []byte { return l.notes }

func (l *meteredLink) arrival(reporter string) time.Time {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.arrived[reporter]
}

// textsOf returns those that found room at once.
func (l *meteredLink) textsOf(reporter string) []string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.texts[reporter])
}

// stream runs the alarm over a link until the test ends.
func (b *bench) stream(limit int) *meteredLink {
	l := &meteredLink{limit: limit, window: budget.Window(b.Rules().Settings.Epoch()), arrived: map[string]time.Time{}, texts: map[string][]string{}, notes: make(chan []byte, 1<<12)}
	b.alarm.Room = l.room
	var streaming sync.WaitGroup
	streaming.Go(func() { _ = b.alarm.Stream(b.Context(), b.cursor.Encode(), l) }) // It ends with the test.
	b.Cleanup(streaming.Wait)
	return l
}

func ordinaryCalls(count int, ticked bool) (reports []report.Report) {
	for n := range count {
		reports = append(reports, report.Report{Reporter: fmt.Sprint("phone-", n), Text: fmt.Sprintf("We are trapped upstairs at %d Elm Street", 100+n), Danger: ticked})
	}
	return reports
}

func TestAGraveCallFindsRoomInABudgetThatABacklogFills(t *testing.T) {
	for name, grave := range map[string]report.Report{"a tick behind calls": {Text: trapped, Danger: true}, "someone dying behind ticks": {Text: dyingBaby}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const backlog = 2000
				b := newBench(t)
				b.Uplink.BudgetBytes, b.Rules().Settings.EpochMs = 12_000, 300_000
				b.restart()
				b.save(ordinaryCalls(backlog, !grave.Danger)...)
				link := b.stream(6000)
				for n, pause := range []time.Duration{time.Second, 100 * time.Second, 250 * time.Second, 290 * time.Second} {
					time.Sleep(pause)
					grave.Reporter = fmt.Sprint("mother-", n)
					b.save(grave)
					time.Sleep(4 * time.Second)
					if at := link.arrival(grave.Reporter); at.IsZero() || at.After(time.Now()) {
						t.Errorf("grave call %d still waits", n)
					}
				}
				last := fmt.Sprint("phone-", backlog-1)
				if !link.arrival(last).IsZero() {
					t.Fatal("the backlog has gone too soon to show anything")
				}
				if time.Sleep(45 * time.Minute); link.arrival(last).IsZero() {
					t.Error("the backlog starves")
				}
			})
		})
	}
}

// slowLog takes its time over each report that it scans.
type slowLog struct{ *store.Store }

func (l slowLog) Scan(after, through uint64, fn func(store.Saved) error) error {
	for seq := after + 1; seq <= through; seq++ {
		time.Sleep(5 * time.Millisecond)
		if err := fn(must(l.Get(seq))); err != nil {
			return err
		}
	}
	return nil
}

func TestAGraveCallDoesNotWaitForTheLogBeforeItToBeRead(t *testing.T) {
	for _, c := range []struct{ watched, restarted, linksFirst bool }{{}, {watched: true}, {true, true, false}, {true, true, true}} {
		synctest.Test(t, func(t *testing.T) {
			b := newBench(t)
			b.alarm.reports = slowLog{b.Log}
			chatter := slices.Repeat([]report.Report{{Text: "good morning"}}, 1500)
			b.save(chatter...)
			b.save(says("mother", "we are upstairs", ""), says("mother", dyingBaby, ""))
			if c.watched { // while the link was cut
				b.save(chatter...)
				ctx, stop := context.WithTimeout(t.Context(), time.Minute)
				b.alarm.Watch(ctx)
				stop()
			}
			if c.restarted {
				b.restart()
				b.alarm.reports = slowLog{b.Log}
			}
			if c.restarted && !c.linksFirst {
				go b.alarm.Watch(t.Context())
			}
			link := b.stream(1 << 20)
			if c.linksFirst {
				synctest.Wait()
				go b.alarm.Watch(t.Context())
			}
			if time.Sleep(3 * time.Second); link.arrival("mother").IsZero() {
				t.Errorf("%+v: her call waits", c)
			}
			first := link.arrival("mother")
			if time.Sleep(time.Minute); link.arrival("mother").Equal(first) {
				t.Error("what she wrote before has not followed")
			}
		})
	}
}

func TestOtherAnswersLeaveTheGraveCallsTheirRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t)
		b.Uplink.BudgetBytes, b.Rules().Settings.EpochMs = 12_000, 300_000
		b.restart()
		answer := b.alarm.Yielding(func(context.Context, []byte) ([]byte, error) { return make([]byte, 1000), nil })
		for roomAfter, want := range map[time.Duration]time.Duration{0: 0, time.Minute: time.Minute, time.Hour: budget.Window(5 * time.Minute)} {
			began := time.Now()
			b.alarm.Room = func(int) int {
				if time.Since(began) >= roomAfter {
					return 1500
				}
				return 1200
			}
			if data := must(answer(t.Context(), nil)); len(data) != 1000 || time.Since(began) != want {
				t.Errorf("with room after %v, the answer goes after %v", roomAfter, time.Since(began))
			}
		}
	})
}
