// Package steward is the leading hub's care of each cloudlet: it delivers amended settings, follows
// trucks, and asks how a cloudlet is. It speaks only the base protocol (package lifeline).
package steward

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"crest/internal/base/sleep"
	"crest/internal/hub/access"
	"crest/internal/hub/ledger"
	"crest/internal/model/dispatch"
	"crest/internal/model/health"
	"crest/internal/model/lifeline"
)

const (
	// A move changes the rules, which every cloudlet then gets. Reports carry their own site meanwhile. So the rules follow only
	// trucks that are farM away, all at once, and in the long run every followEpochs.
	farM                      = 1000
	followEpochs, followBurst = 12, 4
	// askAgain spaces the settings that a cloudlet has refused, or has yet to put in force.
	askAgain = time.Minute
)

// ErrUnlinked means that a cloudlet cannot be asked.
var ErrUnlinked = errors.New("it has no link just now")

// Word is a cloudlet's last health.Report.
type Word struct {
	health.Report
	At time.Time
}

// Steward lasts for one term of a leader. It is safe for concurrent use.
type Steward struct {
	ledger *ledger.Ledger
	now    func() time.Time
	follow *rate.Limiter
	// links holds each cloudlet's last *link.
	links sync.Map
}

type link struct {
	*dispatch.Asker
	// key is the one that the cloudlet had when it called.
	key string

	mu   sync.Mutex
	word Word
	// pinned is nil until the cloudlet has said which addresses it dials.
	pinned []string
	// asked is the serial that was last sent, at askedAt. They belong to Run.
	asked   int64
	askedAt time.Time
}

// New returns a Steward that has heard nobody.
func New(l *ledger.Ledger, now func() time.Time) *Steward {
	return &Steward{ledger: l, now: now, follow: rate.NewLimiter(rate.Every(followEpochs*l.FirstRules().Settings.Epoch()), followBurst)}
}

// Meet takes a cloudlet's new link.
func (s *Steward) Meet(cloudlet string, asker *dispatch.Asker) {
	member, _ := s.ledger.Member(cloudlet)
	s.links.Store(cloudlet, &link{Asker: asker, key: member.PublicKey})
}

// Hear takes a report from a cloudlet's newest link.
func (s *Steward) Hear(cloudlet string, r health.Report) {
	if l := s.link(cloudlet); l != nil {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.word = Word{r, s.now().UTC()}
	}
}

// HearPinned takes the only addresses of hubs that a cloudlet dials. They go into the ledger, for leaders that it never meets.
func (s *Steward) HearPinned(cloudlet string, addresses []string) {
	const most, longest = 16, 300
	pinned := []string{}
	for _, address := range addresses[:min(len(addresses), most)] {
		pinned = append(pinned, health.Printable(address, longest))
	}
	if l := s.link(cloudlet); l != nil {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.pinned = pinned
	}
}

// pinnedUnlike returns nil unless the cloudlet has given other addresses than those on record.
func (l *link) pinnedUnlike(recorded []string) *string {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.pinned == nil || slices.Equal(l.pinned, recorded) {
		return nil
	}
	return new(strings.Join(l.pinned, ","))
}

func (s *Steward) link(cloudlet string) *link {
	found, _ := s.links.Load(cloudlet)
	l, _ := found.(*link)
	return l
}

// Word returns what a cloudlet has last said on its newest link. That is zero if it has said nothing.
func (s *Steward) Word(cloudlet string) Word {
	return s.link(cloudlet).lastWord()
}

// lastWord takes a nil link.
func (l *link) lastWord() Word {
	if l == nil {
		return Word{}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.word
}

// Examine asks a cloudlet for its status and its recent errors.
func (s *Steward) Examine(ctx context.Context, cloudlet string) (lifeline.Examination, error) {
	l := s.link(cloudlet)
	if l == nil {
		return lifeline.Examination{}, ErrUnlinked
	}
	e, err := lifeline.Ask[lifeline.Examination](ctx, l.Asker, dispatch.Examine, nil)
	const mostLines, longest = 32, 400
	e.Findings, e.Errors = e.Findings[:min(len(e.Findings), mostLines)], e.Errors[:min(len(e.Errors), mostLines)]
	for i := range e.Findings {
		for _, text := range []*string{&e.Findings[i].Name, &e.Findings[i].Level, &e.Findings[i].Text} {
			*text = health.Printable(*text, longest)
		}
	}
	for i := range e.Errors {
		e.Errors[i].Level, e.Errors[i].Text = health.Printable(e.Errors[i].Level, longest), health.Printable(e.Errors[i].Text, longest)
	}
	return e, err
}

// Run brings the cloudlets and the ledger into line, until ctx ends.
func (s *Steward) Run(ctx context.Context) {
	for gap := min(s.ledger.FirstRules().Settings.Epoch()/4, time.Second); sleep.Tick(ctx, gap); {
		mayFollow := sync.OnceValue(s.follow.Allow)
		for _, m := range s.ledger.Fleet() {
			l := s.link(m.ID)
			if word := l.lastWord(); !word.At.IsZero() && l.key == m.PublicKey && !m.Revoked {
				s.attend(ctx, m, l, word.Report, mayFollow)
			}
		}
	}
}

func (s *Steward) attend(ctx context.Context, m ledger.Member, l *link, has health.Report, mayFollow func() bool) {
	due := cmp.Or(m.Amended, &ledger.Amended{})
	forgotItsMoves := m.Amended != nil && mayHaveLostSettings(has) && m.Site != nil && s.ledger.FixedSites()(m.ID) == nil
	if has.Settings < due.Serial || forgotItsMoves {
		s.deliver(ctx, m, l, has)
		return
	}
	if lostInARestore := has.Settings > max(due.Serial, firstSerial) && has.Settings < s.ledger.RebornAt().UnixMilli(); lostInARestore && l.mayAsk(has.Settings) {
		go s.recall(ctx, m, l)
	}
	word := ledger.Settlement{Cloudlet: m.ID, PublicKey: l.key, Serial: has.Settings, Pinned: l.pinnedUnlike(m.Pinned())}
	isFar := has.Site != nil && (m.Site == nil || m.Site.Distance(*has.Site) > farM)
	if due.Site != nil || isFar && mayFollow() {
		word.Site = has.Site
	}
	if due.Pending || word.Site != nil || word.Pinned != nil {
		word.At = s.now().UTC()
		if err := s.ledger.Settle(word); err != nil {
			slog.Warn("cannot record a cloudlet's new settings or site", "cloudlet", m.ID, "error", err)
		}
	}
}

// firstSerial is for settings that no operator has changed. Each change has a higher one.
const firstSerial = 1

func mayHaveLostSettings(has health.Report) bool { return has.Settings == 0 && has.Site == nil }

func (s *Steward) deliver(ctx context.Context, m ledger.Member, l *link, has health.Report) {
	settings := lifeline.Settings{Serial: max(m.Amended.Serial, firstSerial), Uplink: m.Uplink, Site: m.Amended.Site}
	if !l.mayAsk(settings.Serial) {
		return
	}
	if mayHaveLostSettings(has) {
		settings.Site = cmp.Or(settings.Site, m.Site)
	}
	go func() {
		if _, err := lifeline.Ask[struct{}](ctx, l.Asker, dispatch.Amend, settings); errors.As(err, new(dispatch.Refusal)) {
			slog.Warn("a cloudlet refuses its new settings", "cloudlet", m.ID, "error", err)
		}
	}()
}

func (l *link) mayAsk(serial int64) bool {
	if l.asked == serial && time.Since(l.askedAt) < askAgain {
		return false
	}
	l.asked, l.askedAt = serial, time.Now()
	return true
}

// recall records the link that a cloudlet was given before a restore. Settings without a serial change nothing there.
func (s *Steward) recall(ctx context.Context, m ledger.Member, l *link) {
	has, err := lifeline.Ask[lifeline.Settings](ctx, l.Asker, dispatch.Amend, lifeline.Settings{Uplink: m.Uplink})
	now, _ := s.ledger.Member(m.ID)
	if changedMeanwhile := now.Uplink != m.Uplink || now.PublicKey != m.PublicKey; err != nil || has.Check() != nil || changedMeanwhile {
		return
	}
	has.Uplink.Terminal = m.Terminal
	recalled := ledger.Amendment{Cloudlet: m.ID, Uplink: &has.Uplink, Act: access.Act{By: "the cloudlet's memory", At: s.now().UTC()}}
	if _, err := s.ledger.Amend(recalled); err != nil {
		slog.Warn("cannot record the link that a cloudlet was given before the restore", "cloudlet", m.ID, "error", err)
	}
}
