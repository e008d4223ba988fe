package step

import (
	"cmp"
	"slices"

	"crest/internal/model/district"
	"crest/internal/model/geo"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
	"crest/internal/step/guard"
	"crest/internal/step/learn"
	"crest/internal/step/tally"
	"crest/internal/step/trail"
)

// Input is everything that a step depends on, but for the reports.
type Input struct {
	Rules *rules.Rules
	State *State
	// Archive may be nil unless the rules close an event.
	Archive *Archive
	Epoch   int64
	// Outset may be nil.
	Outset *Outset
	// Producers are by rising ID. Absent is the rest of the fleet.
	Producers []Producer
	Absent    []string
	// The rest is for Rank alone. If it Prepares, it has Learn's samples in hand before
	// it counts, and so finds a sudden event sooner. Else it takes them only if it must.
	Prepares bool
	Around
	// Taught, if set, takes the place of all that the step would learn. Learnt, if set, is told of each lesson, and its error ends the step.
	Taught *Lesson
	Learnt func(*Lesson) error
}

// Around holds the snapshots of the rankings next to an epoch. Either may be nil.
type Around struct {
	// Before is of the highest ranked epoch below it.
	Before *Snapshot
	// From is of the epoch's own newest revision or, if it was missed, of the next ranked epoch.
	From *Snapshot
}

// Regular reports whether the epoch is higher than any that has a ranking.
func (in Input) Regular() bool { return in.Epoch > in.State.Epoch }

// current reports whether the state's catalog is still that of the epoch.
func (in Input) current() bool { return in.Epoch >= max(in.State.Epoch, in.State.Learned) }

// rewind returns the catalog and the divided guards that a past epoch goes by. One that was missed takes the next
// ranking's, unless a ruling lies between: learning may have acted on that, so it then takes the earlier ranking's.
func (in Input) rewind() (*catalog.Catalog, map[guard.Key]int64) {
	from, rulings := in.From, len(in.Rules.Rulings)
	if from.Epoch != in.Epoch && from.Rulings != rulings && in.Before != nil {
		from = in.Before
	}
	past := in.State.Catalog.Rewind(from.Catalog)
	if from.Rulings != rulings {
		past = learn.Obey(past, from.Rulings, in.State.Catalog, learn.Input{Rules: in.Rules, Epoch: in.Epoch})
		past = withReturns(past, in.State.Closings, in.Epoch-1)
	} else {
		past = learn.Unsplit(past, in.State.Catalog, learn.Input{Rules: in.Rules, Epoch: in.Epoch})
	}
	if past = withScopesOf(past, in.State.Catalog); in.mayReadByLaterWords() {
		past = past.WithHindsight(in.State.Catalog)
	}
	return past, from.Divided
}

// mayReadByLaterWords reports whether the words have changed since a past epoch, and a producer does not read by
// the epoch's own. Its reports may then use names that the epoch's catalog never knew.
func (in Input) mayReadByLaterWords() bool {
	return slices.ContainsFunc(in.Producers, func(p Producer) bool { return p.Vocabulary != "" }) &&
		in.State.ReadBy != in.Rules.Vocabulary().Version
}

// plan returns the epoch's own plan if it has one, or else the nearest.
func (in Input) plan() (p Plan, own bool) {
	if p = in.State.Plan; in.From != nil {
		p = in.From.Plan
	}
	return p, p.Epoch == in.Epoch
}

// Stride returns the stride that the step's uniform sample starts from.
func (in Input) Stride() uint64 {
	if p, own := in.plan(); own || in.From != nil {
		return max(p.Stride, 1)
	}
	return max(in.State.Stride, 1)
}

// run is a step in progress.
type run struct {
	Input
	source Source
	// k is the length of the ranking. filter is nil unless that is on demand.
	k      int
	filter *tally.Filter
	// districts is nil on demand. homes follows the events of the catalog homesIn.
	districts *district.Map
	homes     []int
	homesIn   *catalog.Catalog
	// paced is about how many bytes the step has added to the catalog for districts alone.
	paced int64
	// learning is true of a Learn.
	learning bool

	catalog *catalog.Catalog
	// overlaid is the overlay of the catalog overlaidOn, and described the describer of describedOn.
	overlaid                catalog.Overlay
	described               catalog.Describer
	overlaidOn, describedOn *catalog.Catalog
	divided                 guard.Divided
	// crowdedIn becomes the next State.Divided.
	crowdedIn map[guard.Key]int64
	scheme    *tally.Scheme
	schemeOf  schemeParts
	// ofState is the state's own scheme, or nil until that is needed.
	ofState *tally.Scheme
	// words is the vocabulary of the rules, and vocabulary its version.
	words      *rules.Vocabulary
	vocabulary string

	// trail and unnoted become the next State.Counted. untold are the announcements that no ranking has made yet.
	trail   trail.Trail
	unnoted []catalog.ID
	untold  []ranking.Change

	// lent is as in learn.Input.
	lent     []catalog.Disc
	evidence evidence
	// learnt is true once learning has seen the evidence. teaches is true of a Rank that stands in for Learn.
	learnt, teaches bool
	ahead
	scoping
	strays knownStrays
	// hasTime is true of a Rank that is likely to wait for its count, and may be run again.
	hasTime bool

	// top is of the scheme topUnder.
	top      Top
	topUnder *tally.Scheme
	// leaders are each district's events. shown are those and top's, by rank.
	leaders [][]Scored
	shown   []Scored
	moved   Moved
	// earlier is Source.Earlier of the last count.
	earlier    map[uint64]uint64
	unresolved []ranking.Unresolved
}

func newRun(in Input, source Source) *run {
	in.Outset = in.outset()
	words := in.Outset.words
	return &run{
		Input: in, source: source, k: in.Rules.Settings.K, districts: in.Rules.Districts, catalog: in.State.Catalog, words: words, vocabulary: words.Version,
		divided: guard.Divided{}, crowdedIn: map[guard.Key]int64{}, untold: in.State.Pending, scoping: scoping{schemes: tally.NewSchemes(in.Rules)},
	}
}

// Learn brings the catalog and the divided guards up to date with a uniform
// sample of the window, and carries out new rulings. Its announcements wait in
// the state for the next ranking. Its only errors are the source's, and a
// catalog that cannot be encoded.
func Learn(in Input, source Source) (*State, error) {
	r := newRun(in, source)
	r.learning = true
	if err := cmp.Or(r.loadTrail(), r.takeUniformSample()); err != nil {
		return nil, err
	}
	r.followRenamings()
	naming, err := r.takeNamingSample()
	if err != nil {
		return nil, err
	}
	// Matching shows which votes have ended.
	if err := r.rebuildScheme(); err != nil {
		return nil, err
	}
	if err := r.takeDistrictSample(); err != nil {
		return nil, err
	}
	// After another Learn, the state's catalog is no longer the latest ranking's.
	if r.State.Learned <= r.State.Epoch {
		if err := r.noteLastRanking(func(*rules.Rules) (*tally.Scheme, error) { return r.stateScheme() }); err != nil {
			return nil, err
		}
	}
	lesson := r.learnInput()
	lesson.Naming, lesson.Reshaped = naming, r.State.Reshaped.Changes
	lesson.Misjudged = func() bool { return r.misjudged }
	lesson.Sealer = &sealer{r: r, samples: [][]learn.Evidence{lesson.Evidence, naming}, isFresh: map[uint64]bool{}}
	r.noteHeld(naming)
	var changes []ranking.Change
	r.catalog, changes = learn.Review(withReturns(r.catalog, r.State.Closings, r.Epoch), lesson)
	if err := r.pace(changes, r.spareLimit(), r.paceLimit()); err != nil {
		return nil, err
	}
	r.nameOffshoots(changes)
	closings := r.closings()
	r.catalog = withReturns(r.withBars(closings), closings, r.Epoch)
	scopes, err := r.fixScopes()
	if err != nil {
		return nil, err
	}
	r.untold = slices.Concat(r.untold, changes)
	if err := r.keepDivided(r.State.Divided, r.Epoch-dividedFor); err != nil {
		return nil, err
	}
	if err := r.lookAhead(); err != nil {
		return nil, err
	}
	return r.learned(changes, closings, scopes), nil
}

// Rank counts an epoch's reports under that epoch's catalog. It may found, revive
// and extend events that its guards find, but never merges, splits, moves or
// fades them. Its errors are as Learn's.
func Rank(in Input, source Source) (*Result, error) {
	r, divided := newRun(in, source), in.State.Divided
	r.hasTime = in.Outset != nil && in.Prepares
	if !in.current() && in.From != nil {
		r.catalog, divided = in.rewind()
	}
	began := r.catalog
	err := r.loadTrail()
	switch {
	case err != nil:
	case in.Taught != nil:
		err = r.settleAsTaught()
	default:
		err = r.settleFrom(divided)
	}
	if err != nil {
		return nil, err
	}
	return r.result(began)
}

func (r *run) settleFrom(divided map[guard.Key]int64) error {
	if err := r.firstScheme(divided); err != nil {
		return err
	}
	if r.Prepares || slices.ContainsFunc(r.Producers, r.readsByUnlearntWords) {
		if err := r.recall(); err != nil {
			return err
		}
	}
	if err := r.settle(); err != nil {
		return err
	}
	return r.sampleNewcomers()
}

func (r *run) noteRankingBefore() error {
	if last := cmp.Or(r.From, r.Before); last != nil && r.live() {
		return r.noteLastRanking(last.Scheme)
	}
	return nil
}

// recall takes the uniform sample, and learns from it unless Learn has. A step that
// prepares leaves that until it has counted, so that no producer's leaving changes the scheme.
func (r *run) recall() error {
	if err := r.takeUniformSample(); err != nil {
		return err
	}
	if err := r.noteRankingBefore(); err != nil {
		return err
	}
	if !r.current() && !r.Prepares {
		r.catalog = r.catalog.WithHindsight(r.State.Catalog)
	}
	r.followRenamings()
	if r.learnt = r.State.Learned == r.Epoch && !r.hasOneThatLearnLacked() && !r.rereads(); r.learnt || r.Prepares {
		return r.rebuildScheme()
	}
	if r.addsToLearn() {
		if err := r.rebuildScheme(); err != nil {
			return err
		}
		if r.learnt = r.latecomersAreLight(); r.learnt {
			return nil
		}
	}
	r.teaches = true
	return r.grow()
}

func (r *run) hasOneThatLearnLacked() bool {
	return slices.ContainsFunc(r.Producers, func(p Producer) bool { return slices.Contains(r.State.Absent, p.ID) })
}

// lendLaterGround gives a past epoch's events the ground that they have gained since, where its unmatched pins lie.
func (r *run) lendLaterGround() error {
	if r.current() {
		return nil
	}
	if r.Prepares { // It has counted without hindsight, so as to keep the scheme.
		r.catalog = r.catalog.WithHindsight(r.State.Catalog)
	}
	var pins []geo.Point
	for _, item := range r.evidence.unmatched {
		if catalog.Precise(&item.Features, r.Rules.Settings.SceneM) {
			pins = append(pins, item.Place)
		}
	}
	past, lent := r.catalog.WithLaterGround(r.State.Catalog, pins)
	r.catalog, r.lent = past, append(r.lent, lent...)
	return r.rebuildScheme()
}

// keepDivided carries over the divided guards that were crowded in the given
// epoch or later.
func (r *run) keepDivided(divided map[guard.Key]int64, since int64) error {
	for key, epoch := range divided {
		if epoch >= since && !r.divided[key] {
			r.divided[key], r.crowdedIn[key] = true, epoch
		}
	}
	return r.rebuildScheme()
}

func (r *run) learnInput() learn.Input {
	in := learn.Input{
		Rules: r.Rules, K: r.k, OneKind: r.filter != nil && r.filter.Kinds != 0, Epoch: r.Epoch, Evidence: r.evidence.items, Absent: r.Absent,
		Ranked: r.State.Ranked, Reread: r.rereads(), Mixed: r.readsMixed(), Lent: r.lent,
		Held: r.held, Trail: r.trailToLearnBy(), Told: r.untold, Uncounted: func(item *learn.Evidence) bool { return !r.wasCounted(item) },
	}
	if isOnDemand := r.filter != nil; isOnDemand { // What it learns is of one moment, and waits for no cloudlet.
		in.Absent = nil
	}
	if r.districts != r.Rules.Districts {
		whole := *r.Rules
		in.Rules, whole.Districts = &whole, nil
	}
	for _, p := range r.Producers {
		in.Producers, in.ReadBy = append(in.Producers, p.ID), append(in.ReadBy, p.Vocabulary)
	}
	return in
}

// trailToLearnBy returns the trail. A past epoch has only the reports that its own catalog puts where
// rankings last did, since a later merge of their event must not keep it from founding that.
func (r *run) trailToLearnBy() trail.Trail {
	if r.live() {
		return r.trail
	}
	return slices.DeleteFunc(slices.Clone(r.trail), func(report trail.Report) bool {
		if report.Features == nil {
			return false
		}
		event := r.scheme.Match(report.Features, report.Site)
		return event < 0 || r.scheme.Events[event].ID != report.Event
	})
}

// rebuildScheme follows a change of the catalog or of the divided guards.
func (r *run) rebuildScheme() (err error) {
	if now := (schemeParts{r.catalog, len(r.divided)}); now != r.schemeOf {
		if r.scheme, err = tally.NewFilteredScheme(r.Rules, r.catalog, r.divided, r.filter); err != nil {
			return err
		}
		r.schemeOf = now
	}
	r.matchEvidence()
	return nil
}

// stateScheme returns the scheme of the state's catalog, which cloudlets hold already.
func (r *run) stateScheme() (_ *tally.Scheme, err error) {
	switch {
	case r.ofState != nil:
	case r.schemeOf == schemeParts{r.State.Catalog, 0} && len(r.State.Divided) == 0 && r.filter == nil:
		r.ofState = r.scheme
	default:
		r.ofState, err = r.State.Scheme(r.Rules)
	}
	return r.ofState, err
}

// schemeParts tells one scheme of a step from another. Its divided guards only ever grow.
type schemeParts struct {
	catalog *catalog.Catalog
	divided int
}

// overlay returns that of the current catalog.
func (r *run) overlay() catalog.Overlay {
	if r.overlaidOn != r.catalog {
		r.overlaid, r.overlaidOn = r.catalog.Overlay(), r.catalog
	}
	return r.overlaid
}

// describer returns that of the current catalog. Each new one hashes the lexicon.
func (r *run) describer() catalog.Describer {
	if r.describedOn != r.catalog {
		r.described, r.describedOn = r.catalog.Describer(r.Rules), r.catalog
	}
	return r.described
}

// threshold returns the last ranked score, or 0 if the ranking is not full.
func (r *run) threshold() uint64 { return lastOf(r.top.Events, r.k) }

// lastOf returns the score in the last of k places, or 0 if that is empty.
func lastOf(events []Scored, k int) uint64 {
	if len(events) == k {
		return events[k-1].Score
	}
	return 0
}
