package inquiry

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"crest/internal/base/entries"
	"crest/internal/model/dispatch"
	"crest/internal/model/incident"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/photo"
	"crest/internal/step"
	"crest/internal/step/catalog"
)

const (
	// In doubt an incident reopens: once this many epochs have counted a cloudlet that would not say whether it has a new reporter, or at once if the event has grown.
	mostSilences = 3
	// keptCanvasses is far more than a ranking has events. One that is forgotten starts again.
	keptCanvasses = 4096
)

// Canvasser asks the cloudlets whether anyone new has reported a ranked event whose closed incident that would reopen.
// They answer from their logs, so no outage, revision or change of leader can hide a new reporter. It is safe for concurrent use, and a nil one finds nobody.
type Canvasser struct {
	*Service
	noted chan struct{}
	// canvasses is used only by Run.
	canvasses *lru.Cache[incident.Shut, *canvass]

	mu      sync.Mutex
	waiting []listed
	found   []incident.Finding
}

// listed is a committed ranking.
type listed struct {
	*ranking.Ranking
	due []incident.Due
	// holders gives each event of those the producers that have a share in it.
	holders map[string][]string
}

// canvass is what is known of one closing.
type canvass struct {
	hasNewcomer bool
	// clearThrough gives the last epoch through which a cloudlet has nobody new, and silentIn those since then in which it did not answer.
	clearThrough map[string]int64
	silentIn     map[string][]int64
}

// Canvasser returns one for a term of leadership.
func (d *Service) Canvasser() *Canvasser {
	canvasses, _ := lru.New[incident.Shut, *canvass](keptCanvasses) // fails only for a size below one
	return &Canvasser{Service: d, noted: make(chan struct{}, 1), canvasses: canvasses}
}

// Note takes a committed ranking. It never waits for a cloudlet.
func (c *Canvasser) Note(r *ranking.Ranking, s *step.Snapshot) {
	if c == nil {
		return
	}
	l := listed{&ranking.Ranking{Epoch: r.Epoch, Revision: r.Revision, Producers: r.Producers}, c.ledger.DueIn(r), map[string][]string{}}
	if len(l.due) == 0 {
		return
	}
	for _, e := range s.Events {
		if id := e.ID.String(); slices.ContainsFunc(l.due, func(d incident.Due) bool { return d.Event == id }) {
			for _, holder := range e.Holders {
				l.holders[id] = append(l.holders[id], s.Producers[holder])
			}
		}
	}
	c.mu.Lock()
	c.waiting = append(c.waiting, l)
	c.mu.Unlock()
	select {
	case c.noted <- struct{}{}:
	default:
	}
}

// Found returns the findings that no ranking has taken yet.
func (c *Canvasser) Found() []incident.Finding {
	if c == nil {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clip(c.found)
}

// Taken drops what Found returned, once a ranking has been committed with it.
func (c *Canvasser) Taken(found []incident.Finding) {
	if len(found) > 0 {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.found = c.found[len(found):]
	}
}

// Run asks until ctx ends.
func (c *Canvasser) Run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-c.noted:
			c.canvassNoted(ctx)
		}
	}
}

func (c *Canvasser) canvassNoted(ctx context.Context) {
	c.mu.Lock()
	waiting := c.waiting
	c.waiting = nil
	c.mu.Unlock()
	for _, l := range waiting {
		for _, due := range l.due {
			if c.hasNewcomer(ctx, l, due) {
				c.mu.Lock()
				c.found = append(c.found, incident.Finding{Shut: due.Shut, RankedIn: l.Epoch})
				c.mu.Unlock()
			}
		}
	}
}

func (c *Canvasser) hasNewcomer(ctx context.Context, l listed, due incident.Due) bool {
	known, kept := c.canvasses.Get(due.Shut)
	if !kept {
		known = &canvass{clearThrough: map[string]int64{}, silentIn: map[string][]int64{}}
		c.canvasses.Add(due.Shut, known)
	}
	if known.hasNewcomer {
		return true
	}
	settings, since := c.ledger.RulesFor(l.Epoch).Settings, map[string]time.Time{}
	neverFades := settings.Window == rules.WindowAll
	for _, p := range l.Producers {
		through := max(known.clearThrough[p.ID], settings.EpochOf(due.At())-1)
		switch windowHasTheRest := neverFades || l.Epoch-through <= int64(settings.Window); {
		case l.Epoch <= through:
		case windowHasTheRest && !slices.Contains(l.holders[due.Event], p.ID):
			known.clearThrough[p.ID] = l.Epoch
		case due.Early && !c.hasHalfItsShare(p.ID): // The rest is for commanders.
		default:
			since[p.ID] = slices.MaxFunc([]time.Time{due.At(), settings.End(through)}, time.Time.Compare)
		}
	}
	id, _ := catalog.ParseID(due.Event) // A ranking wrote it.
	from := settings.End(settings.EpochOf(due.FirstRanked) - 2 - int64(settings.Window))
	if neverFades {
		from = time.Time{}
	}
	answers := c.canvass(ctx, l.Ranking, photo.Canvass{Question: photo.Question{Epoch: l.Epoch, Event: uint64(id)}, From: from, ClosedAt: due.At()}, since)
	for cloudlet := range since {
		switch silent := known.silentIn[cloudlet]; {
		case answers[cloudlet] == photo.SomeoneNew:
			known.hasNewcomer = true
		case answers[cloudlet] == photo.NobodyNew:
			known.clearThrough[cloudlet] = l.Epoch
			delete(known.silentIn, cloudlet)
		case due.Grew:
			known.hasNewcomer = true
		case !due.Early && c.isCountedNow(cloudlet) && !slices.Contains(silent, c.ledger.Latest().Epoch):
			known.silentIn[cloudlet] = append(silent, c.ledger.Latest().Epoch)
			known.hasNewcomer = known.hasNewcomer || len(silent)+1 >= mostSilences
		}
	}
	return known.hasNewcomer
}

func (c *Canvasser) hasHalfItsShare(cloudlet string) bool {
	share := c.share(cloudlet)
	return 2*share.Tokens() >= float64(share.Burst())
}

func (c *Canvasser) isCountedNow(cloudlet string) bool {
	return slices.ContainsFunc(c.ledger.Latest().Producers, func(p ranking.Producer) bool { return p.ID == cloudlet })
}

// canvass puts a question to some of a ranking's producers at once, each with its own Since, and returns the answers that come.
func (d *Service) canvass(ctx context.Context, r *ranking.Ranking, q photo.Canvass, since map[string]time.Time) map[string]photo.Canvassed {
	if len(since) == 0 {
		return nil
	}
	members, err := d.membership.Of(r)
	if err != nil {
		return nil
	}
	scheme, err := members.Scheme()
	if err != nil {
		return nil
	}
	q.Scheme = scheme.Digest()
	basis := sync.OnceValue(func() *photo.Basis { return &photo.Basis{Scheme: entries.Diff(nil, scheme)} })
	matcher := d.newMatcher(r.Epoch, scheme, catalog.ID(q.Event))
	ctx, cancel := context.WithTimeout(ctx, max(giveUpAfter, d.ledger.FirstRules().Settings.Epoch()/2))
	defer cancel()
	cloudlets := slices.Collect(maps.Keys(since))
	said := make([]photo.Canvassed, len(cloudlets))
	var asking sync.WaitGroup
	for i, cloudlet := range cloudlets {
		own := q
		own.Since, own.Through = since[cloudlet], members.Cuts(cloudlet).Cut
		asking.Go(func() {
			answer, err := d.exchange(ctx, cloudlet, dispatch.Canvass, own.Encode())
			if err == nil && len(answer) > 0 && photo.Canvassed(answer[0]) == photo.SchemeUnknown {
				if own.Matches, own.Matched = matcher.match(answer); !own.Matched {
					own.Basis = basis()
				}
				answer, err = d.exchange(ctx, cloudlet, dispatch.Canvass, own.Encode())
			}
			if err == nil && len(answer) == 1 {
				said[i] = photo.Canvassed(answer[0])
			}
		})
	}
	asking.Wait()
	answers := map[string]photo.Canvassed{}
	for i, cloudlet := range cloudlets {
		answers[cloudlet] = said[i]
	}
	return answers
}
