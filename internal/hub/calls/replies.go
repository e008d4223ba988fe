package calls

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"crest/internal/base/wire"
	"crest/internal/hub/access"
	"crest/internal/model/call"
	"crest/internal/model/report"
	"crest/internal/model/scene"
)

// What goes back to citizens is derived from the decisions, as rows are. So any hub that leads has it, and a decision that comes home brings it along.

const (
	// A reply names at most mostAddressed messages, so that it fits the least budget.
	mostAddressed = 100
	// A cloudlet that has lost its replies, or was long away, gets those of the last repliesKept.
	repliesKept = 7 * 24 * time.Hour
)

// ErrSeveralSenders refuses an answer that strangers would read.
var ErrSeveralSenders = errors.New("this row has the calls of several senders, and an answer is for one; post a notice at their sites instead")

// ErrNoAddressee refuses an answer that nobody could read.
var ErrNoAddressee = errors.New("this call was made before an upgrade, so its sender has no receipt that could show an answer")

// address gives an answer the messages of the one who began a row. Another may have joined it by giving the same address and contact.
func (x index) address(answer *call.Answer, r *row) error {
	if r.Crowds > 0 || r.Shared() && r.Calls > 1 {
		return ErrSeveralSenders
	}
	sender := x.storedMessage(r.First).Reporter
	answer.To = map[string][]report.OriginID{}
	for it := range x.items(r, true) {
		m := x.storedMessage(it.Key)
		for _, cloudlet := range holdersOf(&m.Message) {
			if isItsOwn := m.Reporter == sender && it.As < call.Mentioned; isItsOwn && len(answer.To[cloudlet]) < mostAddressed {
				answer.To[cloudlet] = append(answer.To[cloudlet], m.Origin)
			}
		}
	}
	if len(answer.To) == 0 {
		return ErrNoAddressee
	}
	return nil
}

// holdersOf returns the cloudlets at which a message's sender may look for a reply.
func holdersOf(m *scene.Message) []string {
	if m.Origin.IsZero() {
		return nil
	}
	return slices.Compact([]string{m.Home(), m.Producer})
}

// reply lists a decision's answer.
func (s *sorter) reply(d *call.Decision) {
	if d.Answer != nil {
		for _, cloudlet := range slices.Sorted(maps.Keys(d.Answer.To)) {
			s.listReply(cloudlet, call.Answers, call.Reply{To: d.Answer.To[cloudlet], Text: d.Answer.Text, Key: d.Key, At: d.At})
			if mayBeTextedTwice := len(d.Answer.To) > 1; mayBeTextedTwice {
				note := s.storedReply(call.Reply{To: d.Answer.To[cloudlet], At: d.At})
				note.Fixed64(d.Key)
				s.put(append(key(textedTable, d.Key), cloudlet...), note)
			}
		}
	}
}

// noteTexted lists the note that waits for each of an answer's holders, since one whose gateway is down would text it again later.
func (s *sorter) noteTexted(answer uint64) {
	texted, notes := key(textedTable, answer), map[string][]byte{}
	if s.get(texted) != nil {
		return
	}
	for stored := range s.scan(texted, nil, false) {
		notes[string(stored.Key()[len(texted):])] = slices.Clone(stored.Value())
	}
	for _, cloudlet := range slices.Sorted(maps.Keys(notes)) {
		s.listStored(cloudlet, call.Answers, notes[cloudlet])
	}
	s.put(texted, []byte{1})
}

func (s *sorter) listReply(cloudlet string, list uint64, reply call.Reply) {
	s.listStored(cloudlet, list, s.storedReply(reply))
}

// storedReply is a reply as a list has it. If an answer's key follows, it is only a note that this was texted.
func (s *sorter) storedReply(reply call.Reply) (w wire.Writer) {
	w.Uint(milliOf(reply.At))
	w.Uint(milliOf(s.head.Restored)) // after a restore, what came before it may differ
	reply.Write(&w, report.OriginID{})
	return w
}

func (s *sorter) listStored(cloudlet string, list uint64, stored []byte) {
	s.notePost(cloudlet)
	s.put(key(repliesTable, hashOf(cloudlet), list, s.head.Posts), stored)
}

func (s *sorter) notePost(cloudlet string) {
	s.head.Posts++
	s.put(key(postsTable, s.head.Posts), []byte(cloudlet))
}

// Notice is one that stands at some sites.
type Notice struct {
	call.Notice
	access.Act
}

// posted is a site's notice.
type posted struct {
	Notice
	Stamp scene.Stamp
}

func noticeKey(site string) []byte { return append(key(noticesTable), site...) }

func (x index) notice(site string) (p posted) {
	x.getJSON(noticeKey(site), &p)
	return p
}

// post takes a decision that is a notice.
func (s *sorter) post(d *call.Decision) {
	s.put(key(postedTable, d.Key), []byte{1})
	for _, site := range d.Notice.Sites {
		p := posted{Notice{*d.Notice, access.Act{By: d.By, At: d.At}}, scene.Stamp{Order: d.Order, Key: d.Key}}
		if p.Sites = nil; p.Stamp.Compare(s.notice(site).Stamp) > 0 {
			s.putJSON(noticeKey(site), p)
			s.notePost(site)
		}
	}
}

// Post puts a notice on the form of its sites, in place of any that they have.
func (r *Register) Post(ctx context.Context, n call.Notice, by string, at time.Time) error {
	return r.Replace(ctx, time.Time{}, n, by, at)
}

// Replace is Post in place of the notice that was posted at a time. The error is ErrMissed if a site has another.
func (r *Register) Replace(ctx context.Context, seen time.Time, n call.Notice, by string, at time.Time) error {
	d := &call.Decision{By: by, Notice: &n, Effect: call.Effect{Key: max(rand.Uint64(), 1), At: at.UTC(), Order: milliOf(at), Site: r.Site}}
	if !seen.IsZero() {
		d.Order = 0 // It follows that notice at once, and so loses to any that this hub has yet to see.
	}
	err := r.viewWhole(ctx, func(x index) error {
		for _, site := range n.Sites {
			standing := x.notice(site)
			if !seen.IsZero() && !standing.At.Equal(seen) {
				return ErrMissed
			}
			d.Order = max(d.Order, standing.Stamp.Order+1)
		}
		return nil
	})
	if err == nil {
		err = r.commit(ctx, &call.Entry{At: at.UTC(), Decision: d})
	}
	return err
}

// Notices returns those that stand at a time, the newest first, each with the sites that still have it.
func (r *Register) Notices(ctx context.Context, now time.Time) (notices []*Notice, _ error) {
	byKey := map[uint64]*Notice{}
	err := r.viewWhole(ctx, func(x index) error {
		clear(byKey)
		for stored := range x.scan(key(noticesTable), nil, false) {
			site := string(stored.Key()[1:])
			if p := x.notice(site); p.Text != "" && now.Before(p.Until) {
				n := cmp.Or(byKey[p.Stamp.Key], &p.Notice)
				n.Sites, byKey[p.Stamp.Key] = append(n.Sites, site), n
			}
		}
		return nil
	})
	return slices.SortedFunc(maps.Values(byKey), func(a, b *Notice) int { return cmp.Or(b.At.Compare(a.At), slices.Compare(a.Sites, b.Sites)) }), err
}

// nextPost returns about so many bytes of what a cloudlet lacks. Its Held is the same if that is nothing.
func (x index) nextPost(cloudlet string, held call.Held, bytes int, now time.Time) *call.Post {
	p, size := &call.Post{Held: held}, 0
	for list := range uint64(call.ReplyLists) {
		last := &p.Last[list]
		if ofThisHistory := xxhash.Sum64(x.get(key(repliesTable, hashOf(cloudlet), list, last.Seq))) == last.Hash; !ofThisHistory {
			*last = call.Mark{}
		}
		for stored := range x.scan(key(repliesTable, hashOf(cloudlet), list), key(repliesTable, hashOf(cloudlet), list, last.Seq+1), false) {
			if size >= bytes {
				break
			}
			r := wire.NewReader(stored.Value())
			at, _, reply := timeOfMark(r.Uint()), r.Uint(), call.ReadReply(r, report.OriginID{})
			isNote := r.More()
			if isNote {
				reply.Key = r.Fixed64()
			}
			if must(r.End()); now.Sub(at) < repliesKept {
				if size += len(stored.Value()); !isNote {
					p.Replies = append(p.Replies, reply)
				}
				if reply.Key != 0 && x.get(key(textedTable, reply.Key)) != nil && !slices.Contains(p.Texted, reply.Key) {
					p.Texted = append(p.Texted, reply.Key)
				}
			}
			*last = call.Mark{Seq: lastNumber(stored.Key()), Hash: xxhash.Sum64(stored.Value())}
		}
		if n := x.notice(cloudlet); list == call.Answers && size < bytes && n.Stamp.Key != held.Notice {
			p.Held.Notice, p.Notice = n.Stamp.Key, &n.Notice.Notice
			size = len(p.Encode())
		}
	}
	return p
}
