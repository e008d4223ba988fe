// Package inquiry fetches the reports behind an event from the cloudlets, a page at a
// time, when a commander asks. The hubs keep none of them. canvass.go asks whether an event has a new reporter.
package inquiry

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"

	"crest/internal/hub/ledger"
	"crest/internal/model/dispatch"
	"crest/internal/model/ranking"
	"crest/internal/photo"
	"crest/internal/step/catalog"
	"crest/internal/step/feature"
	"crest/internal/step/tally"
)

const (
	// Each of a page's two steps goes on without stragglers after stepTime, if it has anything to show, and else after giveUpAfter.
	stepTime    = 1400 * time.Millisecond
	giveUpAfter = 8 * time.Second
	// Inquiries get one part in linkShare of a link's budget, and an answer takes at most answerTime, so that calls never wait long behind them.
	linkShare  = 8
	answerTime = 600 * time.Millisecond
	// A question that carries a catalog may take the shares of largestQuestion epochs at once.
	largestQuestion = 3
	// exchangeBytes is about what a question costs in headers and spare packets.
	exchangeBytes = 200
	keptHolders   = 64
)

var errBudget = errors.New("the link's share is spent")

// Ask puts a question to a cloudlet. It fails soon if the link is silent.
type Ask func(ctx context.Context, cloudlet string, topic dispatch.Topic, question []byte) ([]byte, error)

// Service takes inquiries at the leading hub. It is safe for concurrent use.
type Service struct {
	ledger     *ledger.Ledger
	membership *ledger.Membership
	ask        Ask
	// shares holds each cloudlet's rate.Limiter.
	shares sync.Map
	// bare holds, for a first page, the cloudlets that have none of the event's reports.
	bare *lru.Cache[subject, map[string]bool]
}

// subject is an event in one ranking.
type subject struct {
	event    uint64
	epoch    int64
	revision int
}

// New returns a Service.
func New(hubLedger *ledger.Ledger, ask Ask) *Service {
	bare, _ := lru.New[subject, map[string]bool](keptHolders) // fails only for a size below one
	return &Service{ledger: hubLedger, membership: hubLedger.Membership(), ask: ask, bare: bare}
}

// inquiry is the work on one page.
type inquiry struct {
	*Service
	Query
	ranking *ranking.Ranking
	members *ledger.Members
	page    Page
}

// Page fetches a page.
func (d *Service) Page(ctx context.Context, q Query) (*Page, error) {
	r, err := d.ledger.Revision(q.Epoch, q.Revision)
	if err != nil {
		return nil, err
	}
	in := &inquiry{Service: d, Query: q, ranking: r}
	in.page = Page{Event: catalog.ID(q.Event).String(), Epoch: q.Epoch, Revision: q.Revision, Reports: []Report{}, Places: []Place{}, Missing: []Absent{}}
	for _, m := range r.Missing {
		in.page.Missing = append(in.page.Missing, Absent{m.ID, m.Reason})
	}
	if in.members, err = d.membership.Of(r); err != nil {
		return nil, err
	}
	basis, err := d.ledger.Basis(r.Epoch, r.Revision)
	if err != nil {
		return nil, err
	}
	newest := in.list(ctx, basis.Scheme)
	in.fill(newest, in.fetch(ctx, newest[:min(len(newest), q.Limit)]))
	slices.SortStableFunc(in.page.Places, func(a, b Place) int { return b.Reports - a.Reports })
	for _, m := range d.ledger.Latest().Missing {
		if i := slices.IndexFunc(in.page.Missing, func(a Absent) bool { return a.ID == m.ID }); i >= 0 && m.Reason == ranking.DataLost {
			in.page.Missing[i].Reason = m.Reason
		}
	}
	in.page.Complete = len(in.page.Missing) == 0
	return &in.page, ctx.Err()
}

// list returns the positions of the next reports, newest first: more than a page of them, if there are more.
func (in *inquiry) list(ctx context.Context, scheme *tally.Scheme) (newest []position) {
	first := subject{in.Event, in.Epoch, in.Revision}
	bare, _ := in.bare.Get(first)
	var asked []string
	for _, p := range in.ranking.Producers {
		switch cuts := in.members.Cuts(p.ID); {
		case bare[p.ID] || tally.Start(cuts) >= cuts.Cut:
		case in.members.Lost(p.ID):
			in.page.Missing = append(in.page.Missing, Absent{p.ID, ranking.DataLost})
		default:
			asked = append(asked, p.ID)
		}
	}
	schemes, isPast := photo.SchemesOf(scheme), in.Epoch < in.ledger.Latest().Epoch
	answers := askAll(ctx, &in.page, asked, func(ctx context.Context, cloudlet string) (listed photo.Listed, useful bool, err error) {
		cuts := in.members.Cuts(cloudlet)
		q := photo.Listing{Question: photo.Question{Epoch: in.Epoch, Scheme: scheme.Digest, Event: in.Event, Through: cuts.Cut}, Before: in.After.stampAt(cloudlet), Limit: in.Limit + 1}
		firstBasis := func() *photo.Basis {
			mark := in.ledger.Marks()[cloudlet]
			return &photo.Basis{Cuts: cuts, Scheme: schemes.First(), LogCut: mark.Cut, LogHash: mark.Hash, Senders: in.members.Senders()}
		}
		if isPast && schemes.First() == nil { // That is short, and is likely to spare an exchange.
			q.Basis = firstBasis()
		}
		for hasScheme := false; !hasScheme; {
			answer, err := in.exchange(ctx, cloudlet, dispatch.ReportTimes, q.Encode())
			if err != nil {
				return listed, false, err
			}
			if listed, err = photo.DecodeListed(answer); err != nil || !listed.Uncounted {
				return listed, len(listed.Stamps) > 0, err
			}
			if q.Basis == nil {
				q.Basis = firstBasis()
			} else if hasScheme = q.Basis.Scheme != nil; !hasScheme {
				q.Basis.Scheme = schemes.Second(listed.Touches)
			}
		}
		return listed, false, dispatch.Refusal("it cannot count the epoch again")
	})
	nowBare := map[string]bool{}
	maps.Copy(nowBare, bare)
	for cloudlet, listed := range answers {
		in.page.Total, nowBare[cloudlet] = in.page.Total+listed.Total, listed.Total == 0
		for _, s := range listed.Stamps {
			newest = append(newest, position{s.Received.UnixMilli(), cloudlet, s.Seq})
		}
	}
	in.bare.Add(first, nowBare)
	slices.SortFunc(newest, func(a, b position) int { return b.compare(a) })
	return newest
}

// fetch returns, for each cloudlet that answers, the first of its wanted reports.
func (in *inquiry) fetch(ctx context.Context, wanted []position) map[string][]photo.Picked {
	seqs := map[string][]uint64{}
	for _, p := range wanted {
		seqs[p.Producer] = append(seqs[p.Producer], p.Seq)
	}
	return askAll(ctx, &in.page, slices.Collect(maps.Keys(seqs)), func(ctx context.Context, cloudlet string) ([]photo.Picked, bool, error) {
		member, _ := in.ledger.Member(cloudlet)
		pick := photo.Pick{Seqs: seqs[cloudlet], Bytes: min(int(member.Kbps*1000/8*answerTime.Seconds()), in.share(cloudlet).Burst(), 1<<18)}
		answer, err := in.exchange(ctx, cloudlet, dispatch.Reports, pick.Encode())
		if err != nil {
			return nil, false, err
		}
		reports, err := photo.DecodeReports(answer)
		return reports, true, err
	})
}

// fill ends the page before the first report that did not fit its link. It shows
// only those that the ranking, by the hub's own reading, counts for the event. For an excerpt it takes the cloudlet's word.
func (in *inquiry) fill(newest []position, fetched map[string][]photo.Picked) {
	rules, _ := in.ledger.NewestRules()
	muted := rules.Muted()
	for i, p := range newest {
		reports, answered := fetched[p.Producer]
		if i == in.Limit || answered && len(reports) == 0 && i > 0 {
			in.page.Next = in.next(newest[i-1])
			return
		}
		if len(reports) == 0 {
			continue
		}
		item, shortened := &ledger.Item{Cloudlet: p.Producer, Report: reports[0].Report}, reports[0].Shortened
		fetched[p.Producer] = reports[1:]
		f, counted := in.members.Read(item, in.Event)
		switch at := f.ForPresentSite(); {
		case !counted && !shortened, item.Seq != p.Seq, slices.Contains(muted, item.Content.Reporter):
		case at.Source != feature.Nowhere && !in.Districts.Cover(rules.Districts.HomeOf(at.Place)):
			in.page.Elsewhere++
		default:
			in.page.add(item, &f, shortened)
		}
	}
}

// askAll asks some cloudlets at once, and lists on the page those that fail or are too slow.
func askAll[T any](ctx context.Context, page *Page, cloudlets []string, ask func(context.Context, string) (answer T, useful bool, _ error)) map[string]T {
	type outcome struct {
		cloudlet string
		answer   T
		useful   bool
		err      error
	}
	ctx, cancel := context.WithTimeout(ctx, giveUpAfter)
	defer cancel()
	outcomes, answers, reasons := make(chan outcome, len(cloudlets)), map[string]T{}, map[string]ranking.Reason{}
	for _, cloudlet := range cloudlets {
		reasons[cloudlet] = ranking.Late
		go func() {
			answer, useful, err := ask(ctx, cloudlet)
			outcomes <- outcome{cloudlet, answer, useful, err}
		}()
	}
	soon, haveSome := time.NewTimer(stepTime), false
	defer soon.Stop()
	for open := len(cloudlets); open > 0; open-- {
		var enough <-chan time.Time
		if haveSome && open <= len(cloudlets)/2 {
			enough = soon.C
		}
		select {
		case <-enough:
			open = 0
		case o := <-outcomes:
			switch haveSome = haveSome || o.useful; {
			case o.err == nil:
				answers[o.cloudlet] = o.answer
				delete(reasons, o.cloudlet)
			case errors.Is(o.err, errBudget):
				reasons[o.cloudlet] = ranking.Budget
			case ctx.Err() == nil:
				reasons[o.cloudlet] = ranking.Unreachable
			}
		}
	}
	for _, cloudlet := range slices.Sorted(maps.Keys(reasons)) {
		page.Missing = append(page.Missing, Absent{cloudlet, reasons[cloudlet]})
	}
	return answers
}

func (d *Service) share(cloudlet string) *rate.Limiter {
	share, ok := d.shares.Load(cloudlet)
	if !ok {
		member, _ := d.ledger.Member(cloudlet)
		bytes := member.BudgetBytes / linkShare
		share, _ = d.shares.LoadOrStore(cloudlet, rate.NewLimiter(rate.Limit(float64(bytes)/d.ledger.FirstRules().Settings.Epoch().Seconds()), int(bytes)))
	}
	return share.(*rate.Limiter)
}

// exchange asks a cloudlet, within the link's share.
func (d *Service) exchange(ctx context.Context, cloudlet string, topic dispatch.Topic, question []byte) ([]byte, error) {
	share := d.share(cloudlet)
	if len(question) > largestQuestion*share.Burst() || share.WaitN(ctx, min(len(question)+exchangeBytes, share.Burst())) != nil {
		return nil, errBudget
	}
	answer, err := d.ask(ctx, cloudlet, topic, question)
	for owed := max(len(answer), len(question)-share.Burst()); owed > 0; owed -= share.Burst() {
		share.ReserveN(time.Now(), min(owed, share.Burst()))
	}
	return answer, err
}
