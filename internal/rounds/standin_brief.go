package rounds

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"crest/internal/base/entries"
	"crest/internal/model/ranking"
	"crest/internal/rounds/message"
	"crest/internal/rounds/replica"
	"crest/internal/step/tally"
)

// Briefings of a quiet cloudlet, as brief.go has those of a busy one. The leader passes on all that a stand-in holds, away from the cut,
// and the cloudlet copies its last supplies. So the successor can rank without a link, and no new link brings the window again.
// Each briefing but the Hello is a message.Copy of one supply, which ties it to a link and a standing fetch.

const (
	quietKey, bookKey = "quiet", "book"
	// The keys of votes and of censuses go on with a number.
	votesPrefix, censusPrefix = "votes ", "census "
)

// briefed is what the successor has been told of a cloudlet's stand-ins.
type briefed struct {
	// of is the standing fetch that the rest is of.
	of       *fetch
	hello    string
	book     tally.Page
	reach    message.Check
	votes    map[string]replica.Spans
	censuses map[entries.Digest]*tally.Census
	// unsent holds the changes by key, with nil for a deletion.
	unsent map[string][]byte
}

func censusKey(scope entries.Digest) string { return fmt.Sprint(censusPrefix, uint64(scope)) }

// restart takes back all briefings, and begins those of a fetch, which may be nil.
func (b *briefed) restart(of *fetch) {
	unsent := map[string][]byte{}
	maps.Copy(unsent, b.unsent)
	if b.of != nil {
		unsent[quietKey], unsent[bookKey] = nil, nil
	}
	for key := range b.votes {
		unsent[key] = nil
	}
	for scope := range b.censuses {
		unsent[censusKey(scope)] = nil
	}
	*b = briefed{of: of, votes: map[string]replica.Spans{}, censuses: map[entries.Digest]*tally.Census{}, unsent: unsent}
}

// brief brings the briefings up to the stand-in's log.
func (s *standIn) brief() {
	b, f, log := &s.peer.briefed, s.standing, &s.log
	if f == nil || !f.hasBegun || !log.hasBook || s.check != nil || s.link.inherits || s.peer.lost {
		return
	}
	isNew := b.of != f
	if isNew {
		b.restart(f)
	}
	put := func(key string, supply *message.Supply) {
		b.unsent[key] = message.Copy{Link: s.link.hello.Link, Messages: [][]byte{codec(f.Reader, s.peer.ID, nil, nil).EncodeSupply(f.ID, supply)}}.Encode()
	}
	if hello := s.briefHello(); string(hello) != b.hello {
		b.hello, b.unsent[quietKey] = string(hello), hello
	}
	if book := &s.responder.book; isNew || book.Page != b.book || log.reach != b.reach {
		b.book, b.reach = book.Page, log.reach
		put(bookKey, &message.Supply{Book: book.Since(log.start), Passes: log.lastChecks()})
	}
	votes := log.replica(f.votesKey())
	news := votes.Held().Without(replica.Spans{{Through: log.start}})
	for key, spans := range b.votes {
		if news = news.Without(spans); spans[len(spans)-1].Through <= log.start {
			b.unsent[key] = nil
			delete(b.votes, key)
		}
	}
	if len(news) > 0 {
		key := fmt.Sprint(votesPrefix, news[0].After)
		b.votes[key] = news
		put(key, &message.Supply{Runs: runsOf(votes.Window(nil, ranking.Cuts{}), news)})
	}
	for scope, census := range log.censuses {
		if census != nil && b.censuses[scope] != census {
			b.censuses[scope] = census
			put(censusKey(scope), &message.Supply{Censuses: tally.Censuses{scope: census}})
		}
	}
	for scope := range b.censuses {
		if log.censuses[scope] == nil {
			b.unsent[censusKey(scope)] = nil
			delete(b.censuses, scope)
		}
	}
}

// briefHello returns the Hello that the cloudlet would say now, with the standing fetch under its own ID, but without its book. It is nil if that could not name the fetch's rules.
func (s *standIn) briefHello() []byte {
	f, link := s.standing, s.link
	if link.frames.digests[f.Frame.Slot] != f.frame || link.vocabularies[f.Vocabulary] != f.by.vocabulary {
		return nil
	}
	hello := link.presentHello()
	hello.Book, hello.Schemes, hello.Window = tally.Stamp{}, [message.Slots]entries.Digest{}, 0
	hello.Resumed = &message.Question{ID: f.ID, Vocabulary: f.Vocabulary, Frame: message.Placed{Slot: f.Frame.Slot}, Fetch: &message.Fetch{Standing: true}}
	return hello.Encode()
}

// sendBriefings passes on those that have changed.
func (c *Coordinator) sendBriefings(p *peer) {
	for _, key := range slices.Sorted(maps.Keys(p.briefed.unsent)) {
		c.config.Brief(p.ID, key, p.briefed.unsent[key])
	}
	clear(p.briefed.unsent)
}

// briefings are the last leader's of one cloudlet.
type briefings struct {
	hello message.Hello
	byKey map[string][]byte
}

// briefingsOf returns nil unless the cloudlet was quiet.
func (c *Coordinator) briefingsOf(p *peer) *briefings {
	byKey := c.config.Briefings[p.ID]
	hello, err := message.DecodeHello(byKey[quietKey])
	if err != nil || hello.Resumed == nil || hello.Resumed.Fetch == nil {
		return nil
	}
	return &briefings{hello, byKey}
}

// readAs reports whether their votes were read as a fetch reads its own.
func (b *briefings) readAs(f *fetch) bool {
	was := b.hello.Resumed
	return b.hello.Frames[was.Frame.Slot] == f.frame && b.hello.Vocabularies[was.Vocabulary] == f.Words.Version
}

// supplies returns those of a briefing or a copy, or nil if it is of another link or fetch.
func (b *briefings) supplies(data []byte) [][]byte {
	copied, err := message.DecodeCopy(data)
	isOther := func(m []byte) bool {
		if !message.IsSupply(m) {
			return true
		}
		id, err := message.SupplyID(m)
		return err != nil || id != b.hello.Resumed.ID
	}
	if err != nil || copied.Link != b.hello.Link || slices.ContainsFunc(copied.Messages, isOther) {
		return nil
	}
	return copied.Messages
}

// supply returns that of one briefing, or an empty one.
func (b *briefings) supply(key string, by message.Codec) *message.Supply {
	for _, data := range b.supplies(b.byKey[key]) {
		if s, err := by.DecodeSupply(data); err == nil {
			return s
		}
	}
	return &message.Supply{}
}

// heldLog returns the votes and the censuses, given the standing fetch that readAs is true of.
func (b *briefings) heldLog(f *fetch, producer string) *heldLog {
	held, by := newHeldLog(b.hello), codec(f.Reader, producer, nil, nil)
	for _, check := range b.supply(bookKey, by).Passes {
		held.noteReach(check)
	}
	var runs []replica.Run
	for key := range b.byKey {
		if strings.HasPrefix(key, votesPrefix) || strings.HasPrefix(key, censusPrefix) {
			s := b.supply(key, by)
			runs = append(runs, s.Runs...)
			maps.Copy(held.censuses, s.Censuses)
		}
	}
	slices.SortFunc(runs, func(a, b replica.Run) int { return cmp.Compare(a.After, b.After) })
	for _, run := range runs {
		held.replica(f.votesKey()).Add(run)
	}
	return held
}

// takeQuietCopy is takeCopy for a copy that has supplies. The stand-in reads the briefings when it first works, beside the others.
func (c *Coordinator) takeQuietCopy(p *peer, b *briefings, data []byte, now time.Time) error {
	supplies := b.supplies(data)
	p.greet(b.hello, c.vocabularies)
	s := newStandIn(p, c.settings.EpochOf(now)+1)
	if p.link.standIn = s; !p.linked() || !c.resumeStanding(s, b.hello.Resumed, now) {
		return errContradiction
	}
	by := codec(s.standing.Reader, p.ID, nil, nil)
	last, err := by.DecodeSupply(supplies[len(supplies)-1])
	kept := b.supply(bookKey, by)
	if err != nil || !last.Affirms || last.At != tally.Final || last.Epoch <= c.state.Epoch || kept.Book == nil {
		return errContradiction
	}
	if err := s.log.take(s.standing, kept); err != nil {
		return err
	}
	link := p.link
	link.claimed, link.lastID, link.canBeQuiet, link.window = kept.Book.Last, s.standing.ID, true, replica.SpanOf(last.Cuts, tally.Final).Len()
	c.checkBook(p)
	link.inherits, p.copied = true, &b.hello
	s.briefings, s.copied, s.hasNews = b, supplies, true
	c.standIns.markDue(s)
	return nil
}

// readBriefings takes in any that the stand-in has been given. They are of its own link if they came with a copy.
func (s *standIn) readBriefings(now time.Time) error {
	b, copied := s.briefings, s.copied
	if s.briefings, s.copied = nil, nil; b == nil || s.standing == nil || !b.readAs(s.standing) {
		return nil
	}
	held := b.heldLog(s.standing, s.peer.ID)
	if copied == nil {
		s.log.earlier = held
		return nil
	}
	s.log.adopt(held, message.WholeBook)
	for _, supply := range copied {
		if err := s.take(supply, now); err != nil {
			return err
		}
	}
	return nil
}
