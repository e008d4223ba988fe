package history

import (
	"slices"
	"time"
)

// Span is the time in which a request took effect: from first sending it until it was confirmed.
type Span struct{ Sent, Done time.Time }

// Ban is a stretch for which a decision shuts something out.
type Ban struct {
	Kind, Subject string
	// Begins is zero if it always held. Ends is zero until it is lifted, and an
	// unconfirmed request has no Done.
	Begins, Ends Span
}

// The kinds of Ban.
const (
	Retired = "retired" // a cloudlet is out of the fleet
	Revoked = "revoked" // a cloudlet's key is shut out
	Token   = "token"   // a token is not yet made, or is revoked
	Hidden  = "hidden"  // a photo is hidden, or something is not for viewers
)

// Probe is a request for something that is banned at times.
type Probe struct {
	Kind, Subject, Path string
	// The hub answered from a ledger that held every decision confirmed before AsOf.
	AsOf   time.Time
	Served bool
}

// banned reports whether the subject was surely banned all the time between from
// and to, and whether it may have been at any of it.
func (j *judge) banned(kind, subject string, from, to time.Time) (surely, maybe bool) {
	for _, b := range j.Bans {
		if b.Kind != kind || b.Subject != subject {
			continue
		}
		begun := b.Begins.Sent.IsZero() || !b.Begins.Done.IsZero() && b.Begins.Done.Before(from)
		surely = surely || begun && (b.Ends.Sent.IsZero() || b.Ends.Sent.After(to))
		maybe = maybe || b.Begins.Sent.Before(to) && (b.Ends.Done.IsZero() || b.Ends.Done.After(from))
	}
	return surely, maybe
}

// fleetOf returns, in order, the cloudlets that a ranking must name. Where a
// retirement or an enrolment falls between the epoch's learning cut and its end, either answer is right.
func (j *judge) fleetOf(e entry) []string {
	var lead time.Duration
	if slices.ContainsFunc(j.Steps, func(s Reading[Step]) bool { return s.Value.Epoch == e.Epoch && !s.Value.Ranks() }) {
		lead = min(10*time.Second, j.Settings.Epoch()*2/5)
	}
	return slices.DeleteFunc(slices.Sorted(slices.Values(j.Cloudlets)), func(id string) bool {
		surely, maybe := j.banned(Retired, id, e.EndsAt.Add(-lead-j.epsilon()), e.EndsAt.Add(j.epsilon()))
		return surely && !j.countsOnReturn(e, id) || maybe && !e.Counts(id) && e.Reason(id) == ""
	})
}

// countsOnReturn reports whether a past ranking counts a cloudlet that has been enrolled since.
func (j *judge) countsOnReturn(e entry, id string) bool {
	stillOut, _ := j.banned(Retired, id, e.EndsAt, e.PublishedAt)
	return e.past && !stillOut && e.Counts(id)
}

// checkBans checks that what is shut out stays out, and that a good token works.
func (j *judge) checkBans() {
	for _, e := range j.ledger {
		for _, p := range e.Producers {
			if surely, _ := j.banned(Revoked, p.ID, e.EndsAt.Add(-j.epsilon()), e.seen); surely {
				j.fail(ShutOut, "%v, which ended at %s, counts %s, whose key was revoked", e.Edition, clock(e.EndsAt), p.ID)
			}
		}
	}
	for _, r := range j.Probes {
		p := r.Value
		surely, maybe := j.banned(p.Kind, p.Subject, p.AsOf.Add(-j.epsilon()), r.At)
		if surely {
			j.verdict.Probes++
		}
		if p.Served && surely {
			j.fail(ShutOut, "%s served %s at %s, as of %s, despite the ban (%s) on %s", r.Hub, p.Path, clock(r.At), clock(p.AsOf), p.Kind, p.Subject)
		}
		// A hub may lack a photo that it has yet to copy, but never a token.
		if !p.Served && !maybe && p.Kind == Token {
			j.fail(ShutOut, "%s refused the good token %s at %s, as of %s", r.Hub, p.Subject, clock(r.At), clock(p.AsOf))
		}
	}
}
