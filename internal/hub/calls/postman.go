package calls

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"crest/internal/base/sleep"
	"crest/internal/model/call"
	"crest/internal/model/dispatch"
)

const (
	// Replies take at most one part in postShare of a link's budget, and about mostPostBytes at a time.
	postShare     = 8
	mostPostBytes = 2000
	// postOverhead is about what a post and its receipt cost in headers and acknowledgements.
	postOverhead = 200
	// That calls were seen is told at most every sightingGap, or a fifteenth of a short epoch.
	sightingGap = 20 * time.Second
)

// Postman takes answers, notices and the word that a call was seen to the cloudlets. It keeps nothing: on each link the cloudlet says what it holds.
type Postman struct {
	register *Register
	uplink   func(cloudlet string) (epoch time.Duration, budget int64)
	now      func() time.Time

	wake chan struct{}

	mu     sync.Mutex
	routes map[string]*route
	// due has those that may have something to take there.
	due map[*route]bool
}

// route is one cloudlet's link. No goroutine waits on it while there is nothing to take there.
type route struct {
	cloudlet string
	// allowance outlasts a link.
	allowance *rate.Limiter
	// The Postman's lock guards link and busy.
	link *dispatch.Asker
	busy bool
	// The rest is that one's. held is what the cloudlet said on the link heldOn.
	held     call.Held
	heldOn   *dispatch.Asker
	postedAt time.Time
}

// NewPostman returns one that does nothing until Run. uplink gives the epoch, and a cloudlet's budget for it.
func NewPostman(r *Register, now func() time.Time, uplink func(cloudlet string) (time.Duration, int64)) *Postman {
	return &Postman{register: r, uplink: uplink, now: now, wake: make(chan struct{}, 1), routes: map[string]*route{}, due: map[*route]bool{}}
}

// Meet takes a cloudlet's new link. It never blocks.
func (p *Postman) Meet(cloudlet string, link *dispatch.Asker) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.routes[cloudlet] == nil {
		p.routes[cloudlet] = &route{cloudlet: cloudlet, allowance: rate.NewLimiter(1, 2*mostPostBytes)}
	}
	p.routes[cloudlet].link, p.due[p.routes[cloudlet]] = link, true
	signal(p.wake)
}

// Run delivers until ctx ends. It begins nothing while a ranking is due.
func (p *Postman) Run(ctx context.Context, queue Queue) {
	var delivering sync.WaitGroup
	defer delivering.Wait()
	// Whoever links is looked at in any case, so only later posts matter.
	at, _ := p.register.position()
	for known := at.Posts; sleep.Tick(ctx, turnGap); {
		p.register.orOwn(queue).AwaitRanking(ctx)
		var addressed []string
		at, changed := p.register.position()
		if at.Posts > known {
			_ = p.register.viewWhole(ctx, func(x index) error { // after a failure, the next turn goes on from there
				for stored := range x.scan(key(postsTable), key(postsTable, known+1), false) {
					addressed, known = append(addressed, string(stored.Value())), lastNumber(stored.Key())
				}
				return nil
			})
		}
		for _, r := range p.claim(addressed) {
			delivering.Go(func() { p.serve(ctx, r) })
		}
		if at.Posts <= known {
			select {
			case <-changed:
			case <-p.wake:
			case <-ctx.Done():
			}
		}
	}
}

// claim makes busy each route that is not, and may have something due.
func (p *Postman) claim(addressed []string) []*route {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, cloudlet := range addressed {
		if r := p.routes[cloudlet]; r != nil {
			p.due[r] = true
		}
	}
	var claimed []*route
	for r := range p.due {
		if !r.busy {
			r.busy, claimed = true, append(claimed, r)
			delete(p.due, r)
		}
	}
	return claimed
}

func (p *Postman) serve(ctx context.Context, r *route) {
	p.mu.Lock()
	link := r.link
	p.mu.Unlock()
	more, err := p.deliver(ctx, r, link)
	if err != nil && mayAskAgain(ctx, r.cloudlet, link, nil) {
		slog.Debug("cannot take replies to a cloudlet", "cloudlet", r.cloudlet, "error", err)
		more = sleep.For(ctx, refusalPause)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if r.busy = false; more || p.due[r] {
		p.due[r] = true
		signal(p.wake)
	}
}

// deliver makes one exchange, if one is due, and reports whether another may be.
func (p *Postman) deliver(ctx context.Context, r *route, link *dispatch.Asker) (more bool, _ error) {
	epoch, budget := p.uplink(r.cloudlet)
	share := int(budget / postShare)
	r.allowance.SetLimit(rate.Limit(float64(share) / epoch.Seconds()))
	r.allowance.SetBurst(max(share, 4*mostPostBytes))
	if spent := float64(r.allowance.Burst()) - r.allowance.Tokens(); spent >= float64(share) {
		return sleep.For(ctx, time.Second), nil
	}
	if r.heldOn != link {
		r.held = call.Held{}
	}
	var post *call.Post
	restoredAt := p.register.Restored()
	err := p.register.viewWhole(ctx, func(x index) error {
		post = x.nextPost(r.cloudlet, r.held, min(share/2, mostPostBytes), p.now())
		holdsLostNotice := r.held.Notice != 0 && x.get(key(postedTable, r.held.Notice)) == nil
		if mayBeReplaced := holdsLostNotice && milliOf(x.notice(r.cloudlet).At) < restoredAt; post.Notice != nil && mayBeReplaced {
			post.Notice = new(call.Notice)
		}
		return nil
	})
	if err != nil {
		return false, err
	}
	var question []byte
	switch mayHoldALostNotice := restoredAt != 0 && r.heldOn != link; {
	case post.Held == r.held && !mayHoldALostNotice:
		return false, nil
	case r.heldOn != link: // an empty question asks what it holds
	case onlySightings(post) && time.Since(r.postedAt) < min(sightingGap, epoch/15):
		return sleep.For(ctx, time.Second), nil
	default:
		question, r.postedAt = post.Encode(), time.Now()
	}
	r.allowance.ReserveN(time.Now(), min(len(question)+postOverhead, r.allowance.Burst()))
	answer, err := link.Ask(ctx, dispatch.Replies, question)
	if err != nil {
		return false, err
	}
	receipt, err := call.DecodePost(answer)
	if err == nil {
		r.held, r.heldOn = receipt.Held, link
	}
	return true, err
}

func onlySightings(post *call.Post) bool {
	return post.Notice == nil && !slices.ContainsFunc(post.Replies, func(r call.Reply) bool { return r.Text != "" })
}
