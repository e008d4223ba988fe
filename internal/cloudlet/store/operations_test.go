package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"pgregory.net/rapid"

	"crest/internal/cloudlet/clock"
	"crest/internal/model/operation"
	"crest/internal/model/report"
)

// plainDivision is a model of a log through several operations. It keeps, for each report, the operations that have it.
type plainDivision struct {
	*rapid.T
	dir    string
	store  *Store
	uptime atomic.Int64

	// order is the hubs', and followed how many of its operations the log knows.
	order    operation.Order
	followed int
	texts    []string
	in       [][]operation.ID
	// passedThrough has the operations that had a report, and ended without counting it.
	passedThrough map[int][]operation.ID
	isReal        []bool
	// counted and sent are how far the hubs have got with the log.
	counted, sent uint64
}

var firstMoment = time.Date(2027, 1, 5, 10, 0, 0, 0, time.UTC)

func (m *plainDivision) tick() time.Time {
	return firstMoment.Add(time.Duration(m.uptime.Add(int64(2 * time.Second))))
}

func (m *plainDivision) open(role role, options ...Option) *Store {
	machine := clock.Local()
	machine.Uptime = func() time.Duration { return time.Hour + time.Duration(m.uptime.Load()) }
	s, err := open(m.dir, role, machine, append(options, WithProducer("p1"))...)
	must(m, err)
	return s
}

// byFirstWord takes a text's first word for its sort.
func byFirstWord(saysExercise bool) Reader {
	return Reader{SaysExercise: saysExercise, Sort: func(r *report.Report) Sort {
		word, _, _ := strings.Cut(r.Text, " ")
		return map[string]Sort{"plea": Plea, "placed": PlacedPlea, "place": Place, "word": Word}[word]
	}, House: func(r *report.Report) string {
		_, house, _ := strings.Cut(r.Text, " at ")
		return house
	}}
}

func (m *plainDivision) save(*rapid.T) {
	m.tick()
	text := fmt.Sprintf("%s <%d>", rapid.SampledFrom([]string{"plea", "chatter"}).Draw(m.T, "kind"), len(m.texts))
	seq, repeated, err := m.store.Save(context.Background(), &report.Report{ID: text, Reporter: text, Text: text}, [][]byte{[]byte("photo of " + text)})
	if must(m, err); repeated || seq != uint64(len(m.texts)+1) {
		m.Fatalf("%q got the seq %d", text, seq)
	}
	m.isReal = append(m.isReal, !m.order.List.Running().Drill || !m.order.List[m.followed-1].Drill)
	m.texts, m.in = append(m.texts, text), append(m.in, []operation.ID{m.order.List.Running().ID})
}

// link has the cloudlet follow, and the hubs get some way with its log.
func (m *plainDivision) link(t *rapid.T) {
	m.tick()
	must(m, m.store.Follow(context.Background(), m.order, byFirstWord(m.order.List[m.followed-1].Drill)))
	m.followed = len(m.order.List)
	m.counted = rapid.Uint64Range(m.counted, m.store.Head()).Draw(t, "counted")
	m.sent = rapid.Uint64Range(m.sent, m.store.Head()).Draw(t, "sent")
}

func (m *plainDivision) begin(t *rapid.T) {
	ended, next := m.order.List.Running(), operation.Operation{ID: operation.ID(m.tick().UnixMilli()), Drill: rapid.Bool().Draw(t, "drill")}
	h := operation.Handover{Counted: m.counted, Sent: m.sent, Cut: m.counted}
	h.Hash, _ = m.store.Hash(h.Cut)
	for i, in := range m.in {
		seq, isPlea := uint64(i+1), strings.HasPrefix(m.texts[i], "plea")
		if !m.isReal[i] || !slices.Contains(in, ended.ID) {
			continue
		}
		isCarried := isPlea && seq <= m.sent && rapid.Bool().Draw(t, "carried")
		if isCarried {
			h.Carried = append(h.Carried, seq)
		}
		if isOnlyACall := len(in) > 1; seq > m.counted && !isOnlyACall {
			m.in[i], m.passedThrough[i] = []operation.ID{next.ID}, append(m.passedThrough[i], ended.ID)
		} else if isCarried || isPlea && seq > m.sent {
			m.in[i] = append(in, next.ID)
		}
	}
	m.order.List, m.order.Handovers[next.ID] = m.order.List.Join(operation.List{next}), h
}

func (m *plainDivision) restart(*rapid.T) {
	must(m, m.store.Close())
	m.store = m.open(alone)
}

func (m *plainDivision) wantShown(s *Store, id operation.ID, through uint64) {
	var got, want []string
	must(m, s.Scan(0, through, func(saved Saved) error { got = append(got, saved.Report.Text); return nil }))
	for i, in := range m.in[:through] {
		if slices.Contains(in, id) {
			want = append(want, m.texts[i])
		}
	}
	if !slices.Equal(got, want) {
		m.Fatalf("operation %d has %q, want %q", id, got, want)
	}
}

func (m *plainDivision) check(*rapid.T) {
	if m.followed < len(m.order.List) {
		return
	}
	running := m.order.List.Running().ID
	m.wantShown(m.store, running, m.store.Head())
	for i, text := range m.texts {
		if _, err := m.store.Find(text, text); (err == nil) != slices.Contains(m.in[i], running) {
			m.Fatalf("looking for %q gives %v", text, err)
		}
	}
}

func (m *plainDivision) play(more map[string]func(*rapid.T)) {
	m.order = operation.Order{List: operation.List{{Drill: rapid.Bool().Draw(m.T, "first is a drill")}}, Handovers: map[operation.ID]operation.Handover{}}
	m.followed, m.store = 1, m.open(alone)
	defer func() { _ = m.store.Close() }()
	must(m, m.store.SetClock(m.tick(), time.Now(), 0))
	more["save"], more["save more"], more["link"], more["begin"], more["restart"], more[""] = m.save, m.save, m.link, m.begin, m.restart, m.check
	m.Repeat(more)
	m.link(m.T)
	m.check(m.T)
}

func newPlainDivision(t *rapid.T) *plainDivision {
	dir, err := os.MkdirTemp("", "crest-division-")
	must(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	return &plainDivision{T: t, dir: dir, passedThrough: map[int][]operation.ID{}}
}

func TestEachReportBelongsToTheOperationsThatAPlainModelGives(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) { newPlainDivision(t).play(map[string]func(*rapid.T){}) })
}

// purge has an ended operation deleted, and checks that the files hold just what some other operation has.
func (m *plainDivision) purge(t *rapid.T) {
	if len(m.order.List) < 2 {
		return
	}
	o := rapid.SampledFrom(m.order.List[:len(m.order.List)-1]).Draw(t, "purged")
	o.Purged.At = 1
	m.order.List = m.order.List.Join(operation.List{o})
	m.link(t)
	hash, err := m.store.Hash(m.store.Head())
	must(m, errors.Join(err, m.store.erase(context.Background(), func([]Digest) error { return nil })))
	if after, err := m.store.Hash(m.store.Head()); err != nil || after != hash || !m.store.Progress().Covers(m.order.List) {
		m.Fatalf("the purge has left the hash %x for %x, at %+v: %v", after, hash, m.store.Progress(), err)
	}
	var log, photos []byte
	must(m, filepath.WalkDir(m.dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || entry.Name() == ballastFile {
			return err
		}
		data, err := os.ReadFile(path)
		if filepath.Base(filepath.Dir(path)) == photoDir {
			photos = append(photos, data...)
		} else {
			log = append(log, bytes.ReplaceAll(data, make([]byte, 1024), nil)...)
		}
		return err
	}))
	for i, text := range m.texts {
		stays := slices.ContainsFunc(slices.Concat(m.in[i], m.passedThrough[i]), func(id operation.ID) bool { return !slices.Contains(m.order.List.Purged(), id) })
		if inLog, hasPhoto := bytes.Contains(log, []byte(text)), bytes.Contains(photos, []byte(text)); inLog != stays || hasPhoto != stays {
			m.Fatalf("%q should stay: %v. Its text does: %v, and its photo: %v", text, stays, inLog, hasPhoto)
		}
	}
}

func TestAPurgeDeletesJustWhatNoOtherOperationHas(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := newPlainDivision(t)
		m.play(map[string]func(*rapid.T){"purge": m.purge})
	})
}

func TestACopyOfADrillsReportStaysInTheDrill(t *testing.T) {
	s, ctx, ended := openStore(t, t.TempDir()), t.Context(), time.Now().Add(-time.Minute)
	must(t, s.SetClock(time.Now(), time.Now(), 0))
	must(t, s.Follow(ctx, operation.Order{List: operation.List{{Drill: true}, {ID: operation.ID(ended.UnixMilli())}}}, byFirstWord(true)))
	for i, latest := range []time.Time{ended.Add(-time.Second), ended.Add(time.Second), {}} {
		origin := report.Origin{ID: report.OriginID{Producer: "p2", Boot: 7, Counter: uint64(i + 1)}, Latest: latest}
		_, _, err := s.Save(ctx, &report.Report{Text: []string{"played", "real", "in doubt"}[i], Origin: origin}, nil)
		must(t, err)
	}
	if all, err := scanAll(s); err != nil || len(all) != 2 || all[0].Report.Text != "real" || all[1].Report.Text != "in doubt" {
		t.Fatalf("the storm has %+v, %v", all, err)
	}
}
