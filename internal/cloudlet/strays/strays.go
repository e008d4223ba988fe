// Package strays is a cloudlet's side of package roaming. It tells the hubs of corrections
// whose reports it lacks, and withdraws reports that were corrected at another cloudlet.
package strays

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/hashicorp/golang-lru/v2/simplelru"

	"crest/internal/base/sleep"
	"crest/internal/cloudlet/store"
	"crest/internal/model/report"
	"crest/internal/model/roaming"
)

const (
	// claimsAtOnce keeps an answer within one packet.
	claimsAtOnce = 5
	// maxAwaited is how many sought names are kept, in case their reports are still on the way.
	maxAwaited = 1 << 14

	scanChunk = 1024
	scanGap   = 250 * time.Millisecond
)

// Desk answers the hubs for one log, until that is rewritten. It is safe for concurrent use.
type Desk struct {
	log *store.Store
	// due is signalled when changed may have grown.
	due chan struct{}
	// corrected has the latest versions that verdicts have said that of.
	corrected *lru.Cache[report.OriginID, struct{}]

	mu sync.Mutex
	// scanned is how far the log has been read.
	scanned uint64
	// open has each claim that is not settled, by its version, as this link last carried it.
	open map[report.OriginID]roaming.Claim
	// changed has versions whose families may need claims, and queue the claims that wait for the link.
	changed map[report.OriginID]bool
	queue   []roaming.Claim
	// grown has the versions whose families have gained one since they were last settled.
	grown   map[report.OriginID]bool
	told    roaming.Cursor
	awaited *simplelru.LRU[roaming.Name, struct{}]
	keptAt  time.Time
	// sentAway gives, for each name of a report that the log lacks, a correction of that report.
	sentAway map[roaming.Name]report.OriginID
	// aliases gives the second origin by which a version was last sought.
	aliases map[report.OriginID]report.OriginID
	// losses is the Cursor's Losses after which those were last claimed.
	losses uint64
	// givenUp are the claims that the board has given up. The next board gets them again, from retries, when no other claim waits.
	givenUp map[report.OriginID]bool
	retries []report.OriginID
	board   string
	early   *early
}

// New returns a Desk that goes on from the last one's bookmark.
func New(log *store.Store) *Desk {
	d := &Desk{log: log, due: make(chan struct{}, 1), open: map[report.OriginID]roaming.Claim{}, changed: map[report.OriginID]bool{}, keptAt: time.Now()}
	d.grown, d.sentAway = map[report.OriginID]bool{}, map[roaming.Name]report.OriginID{}
	d.awaited, _ = simplelru.NewLRU[roaming.Name, struct{}](maxAwaited, nil) // It fails only for a size below 1.
	d.givenUp = map[report.OriginID]bool{}
	d.early, d.aliases = openEarly(log.Dir()), map[report.OriginID]report.OriginID{}
	d.corrected, _ = lru.New[report.OriginID, struct{}](maxAwaited)
	d.resume()
	return d
}

// Claims is the handler of dispatch.Claims. It waits until there is a claim to post.
func (d *Desk) Claims(ctx context.Context, question []byte) ([]byte, error) {
	d.meet(string(question))
	for again := len(question) > 0; ctx.Err() == nil; again = false {
		_, moved := d.log.Position()
		claims, more, err := d.next(again)
		if len(claims) > 0 || err != nil {
			return roaming.EncodeClaims(claims), err
		}
		if !more {
			select {
			case <-moved:
				sleep.For(ctx, scanGap)
			case <-d.due:
			case <-ctx.Done():
			}
		}
	}
	return nil, ctx.Err()
}

// meet takes the name of the board that asks, if it gives one.
func (d *Desk) meet(board string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if board == "" || board == d.board {
		return
	}
	d.retries = append(d.retries, slices.SortedFunc(maps.Keys(d.givenUp), report.OriginID.Compare)...)
	clear(d.givenUp)
	d.board = board
}

// next reads on in the log, and takes some unposted claims. more means that there is more to read.
func (d *Desk) next(fromTheStart bool) (claims []roaming.Claim, more bool, err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if fromTheStart {
		d.queue = nil
		for id := range d.open {
			d.open[id], d.changed[id] = roaming.Claim{}, true
		}
	}
	if more, err = d.scan(); err != nil {
		return nil, false, err
	}
	if isIdle := !more && len(d.changed)+len(d.queue) == 0; isIdle && len(d.retries) > 0 {
		older := max(len(d.retries)-claimsAtOnce, 0)
		for _, id := range d.retries[older:] {
			d.claim(id)
			d.grown[id] = true
		}
		d.retries, more = d.retries[:older], true
	}
	for _, id := range slices.SortedFunc(maps.Keys(d.changed), d.ownFirst) {
		if len(d.queue) >= claimsAtOnce {
			break
		}
		if err := d.enqueue(id); err != nil {
			return nil, false, err
		}
	}
	taken := min(len(d.queue), claimsAtOnce)
	claims, d.queue = d.queue[:taken:taken], d.queue[taken:]
	return claims, more, nil
}

// ownFirst puts copies last, since their own cloudlets claim them too.
func (d *Desk) ownFirst(a, b report.OriginID) int {
	switch own := d.log.Producer(); {
	case a.Producer == own && b.Producer != own:
		return -1
	case a.Producer != own && b.Producer == own:
		return 1
	}
	return a.Compare(b)
}

// enqueue adds the claims of a changed version's family, unless this link has carried each as it is now.
// They go all together, since the hubs may just have settled the earlier ones.
func (d *Desk) enqueue(changed report.OriginID) error {
	if !d.changed[changed] {
		return nil // It went with a relative.
	}
	f, err := d.familyOf(changed)
	if errors.Is(err, store.ErrNotFound) { // It was in a log that has been rewritten.
		delete(d.open, changed)
		delete(d.changed, changed)
		delete(d.grown, changed)
		return nil
	}
	if err == nil && f.missedTarget() {
		err = d.log.Relink(context.Background(), f.standing)
	}
	if err != nil {
		return err
	}
	var claims []roaming.Claim
	isNews, grown := false, slices.ContainsFunc(f.versions, func(v *report.Report) bool { return d.grown[v.Origin.ID] })
	for _, v := range f.versions {
		id := v.Origin.ID
		delete(d.changed, id)
		delete(d.grown, id)
		for _, name := range f.missingTarget(v).Names() {
			d.sentAway[name] = id
		}
		if last, open := d.open[id]; open || f.leadsAway(v) {
			d.open[id], d.grown[id] = d.claimOf(f, v, grown), grown
			claims, isNews = append(claims, d.open[id]), isNews || d.open[id] != last
		}
	}
	for i := 0; isNews && i < len(claims); i++ {
		if claims[i].More = i < len(claims)-1; !claims[i].More {
			claims[i].Outdated = f.outdated()
		}
		d.queue = append(d.queue, claims[i])
	}
	return nil
}

// claimOf returns a version's claim. That of a copy which came after its ending seeks the correction.
func (d *Desk) claimOf(f localFamily, v *report.Report, grown bool) roaming.Claim {
	c := f.claim(v, grown, d.aliases[v.Origin.ID])
	if stands := c.Standing.ID == v.Origin.ID && !c.Yielded; stands {
		for _, ending := range d.early.endingsOf(v) {
			if f.names[roaming.Name{Origin: ending.By}] == nil {
				c.ReplacedBy = ending.By
			}
		}
	}
	return c
}

// scan notes each new correction, and each new report that is awaited. It pauses while many wait for the link.
func (d *Desk) scan() (more bool, err error) {
	through := min(d.log.Head(), d.scanned+scanChunk)
	if through <= d.scanned || len(d.changed) >= scanChunk {
		return through > d.scanned, nil
	}
	if len(d.changed) == 0 {
		d.keep()
	}
	var due []roaming.Ending
	err = d.log.Scan(d.scanned, through, func(saved store.Saved) error {
		r := &saved.Report
		for _, ending := range d.early.endingsOf(r) {
			if ending.Withdrawn {
				due = append(due, ending)
			} else {
				d.claim(r.Origin.ID) // Its correction may be lost by now, so it waits for a verdict.
			}
		}
		if d.awaited.Len() > 0 && slices.ContainsFunc(refOf(r).Names(), d.awaited.Contains) {
			d.claim(r.Origin.ID)
		} else if r.IsCorrection() {
			d.changed[r.Origin.ID] = true
		}
		if d.changed[r.Origin.ID] {
			d.grown[r.Origin.ID] = true
		}
		return nil
	})
	for _, ending := range due {
		err = errors.Join(err, d.end(context.Background(), ending))
	}
	if err == nil {
		d.scanned = through
	}
	return true, err
}

// claim opens a claim for a version, if it has none.
func (d *Desk) claim(id report.OriginID) {
	if _, open := d.open[id]; !open {
		d.open[id] = roaming.Claim{}
	}
	d.changed[id] = true
}

// Hear is the handler of dispatch.Verdicts.
func (d *Desk) Hear(ctx context.Context, question []byte) ([]byte, error) {
	news, err := roaming.DecodeNews(question)
	if err != nil {
		return nil, err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.wake()
	for _, verdict := range news.Verdicts {
		err = errors.Join(err, d.obey(ctx, verdict))
	}
	if news.Through.Losses != d.losses {
		d.losses = news.Through.Losses
		for _, id := range d.sentAway {
			d.claim(id)
			d.grown[id] = true
		}
	}
	if news.After == d.told {
		for _, name := range news.Sought {
			err = errors.Join(err, d.seek(name))
		}
		if err == nil {
			d.told = news.Through
		}
	}
	return d.told.Encode(), err
}

func (d *Desk) wake() {
	select {
	case d.due <- struct{}{}:
	default:
	}
}

func (d *Desk) seek(name roaming.Name) error {
	saved, err := d.find(name)
	if errors.Is(err, store.ErrNotFound) {
		d.awaited.Add(name, struct{}{})
		if sibling, found := d.sentAway[name]; found {
			d.claim(sibling) // The report itself may be gone for good.
		}
		return nil
	}
	if id := saved.Report.Origin.ID; err == nil {
		if d.claim(id); !name.Origin.IsZero() && name.Origin != id {
			d.aliases[id] = name.Origin
		}
	}
	return err
}

func (d *Desk) find(name roaming.Name) (store.Saved, error) {
	if name.Origin.IsZero() {
		return d.log.FindName(store.Name(name.Key))
	}
	return d.log.FindOrigin(name.Origin)
}

// obey carries a verdict out. One on a claim that has since been posted anew settles nothing.
func (d *Desk) obey(ctx context.Context, v roaming.Verdict) error {
	if v.LosesTo.IsZero() {
		err := d.enqueue(v.Version)
		if err == nil && d.open[v.Version].Standing.ID == v.Standing {
			delete(d.open, v.Version)
			delete(d.grown, v.Version)
			if delete(d.givenUp, v.Version); v.GivenUp {
				d.givenUp[v.Version] = true
			}
		}
		return err
	}
	if d.claim(v.Version); v.Corrected {
		d.corrected.Add(v.Standing, struct{}{})
	}
	if _, err := d.log.Supersede(ctx, v.Standing, v.LosesTo); !errors.Is(err, store.ErrNotFound) {
		return err
	}
	return nil
}
