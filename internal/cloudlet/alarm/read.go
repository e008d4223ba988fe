package alarm

import (
	"cmp"
	"log/slog"
	"regexp"
	"slices"
	"strings"

	"crest/internal/base/contain"
	"crest/internal/cloudlet/store"
	"crest/internal/model/call"
	"crest/internal/model/geo"
	"crest/internal/model/operation"
	"crest/internal/model/plight"
	"crest/internal/model/position"
	"crest/internal/model/report"
	"crest/internal/model/scene"
	"crest/internal/step/catalog"
	"crest/internal/step/feature"
	"crest/internal/step/tally"
)

const (
	// A longer text or contact loses its middle, so that any call fits the least budget.
	maxTextBytes    = 1500
	maxContactBytes = 200
	// An event that reaches further than compactM from its centre covers ground, and holds many scenes.
	compactM = 500
)

// reading is a report with what the rules make of it.
type reading struct {
	store.Saved
	feature.Features
	muted, deniesDrill bool
}

// reader reads one cloudlet's reports by the rules and the catalog of one moment.
type reader struct {
	*tally.Reader
	producer string
	// scheme is nil until the hub has sent one.
	scheme     *tally.Scheme
	operations operation.List
}

func (r reader) read(saved store.Saved) *reading {
	site := r.Rules.Site(r.producer)
	vote, heard := r.Vote(r.producer, site, saved.Seq, &saved.Report)
	if !heard {
		vote.Features = r.Read(site, &saved.Report)
	}
	vote.Features = vote.ForPresentSite()
	if saved.Report.CarriedTo(r.producer) { // A pin at its first cloudlet still says only where its sender has fled to.
		if atHome := r.Read(site, &saved.Report); atHome.Source == feature.Site {
			vote.Features = atHome
		}
	}
	if r.scheme != nil {
		vote.Features = *r.scheme.InRegion(&vote.Features)
	}
	if r.scheme != nil && r.scheme.OnPlaceholder(&vote.Features) {
		vote.Features = vote.Unpinned()
	}
	deniesDrill := (r.Rules.Settings.Drill || r.operations.HeedsNoDrill(saved.Received)) && saved.Report.SaysNoDrill()
	if vote.Danger = vote.Danger || deniesDrill; deniesDrill && r.Rules.Settings.Drill { // After the drill it adds no urgency.
		vote.Plight.Signs |= plight.NoDrill
	}
	if vote.Danger = vote.Danger && !saved.Report.Withdraws; vote.Danger {
		vote.Plight.Signs |= r.signsIn(saved.Report.Remarks)
	}
	return &reading{saved, vote.Features, !heard && saved.Report.Reporter != report.Crowd, deniesDrill} // that name is many strangers'
}

// signsIn weighs an imported call's other cells, so that it is as grave in whichever column that was typed.
func (r reader) signsIn(remarks string) (signs plight.Signs) {
	for _, words := range report.WordsOfRemarks(remarks) {
		if words == "" {
			continue
		}
		if read := r.Extractor.Extract(&report.Report{Text: words}, nil); read.Danger {
			signs |= read.Plight.Signs
		}
	}
	return signs
}

// callWith is call, with all of a word.
func (r reader) callWith(got *reading, w *word) call.Call {
	c := r.call(got, w.says)
	if c.Corrects, c.Ends, c.Stray = w.corrects, w.ends, w.stray; w.corrects == 0 {
		c.CorrectsID = call.ShortIDOf(got.Report.CorrectsID)
	}
	r.addFacts(&c, got)
	if w.corrects != 0 && w.says == call.Danger && c.Place == "" && !got.Meant { // "the blue house" replaces a wrong address too
		c.Place = clip(got.Report.Place, maxContactBytes)
	}
	if w.unread {
		c.Kind = call.UnreadKind
	}
	// A stray that may be a plea needs a row, whether or not it turns out to correct a call.
	if c.PleaChance = got.pleaChance(); w.doubtful || w.stray && c.PleaChance > 0 {
		c.Kind, c.Stray = call.DoubtfulKind, false
	}
	if w.positionOnly {
		c.Text, c.Contact = "", ""
		c.Key = keyOf(&c)
	}
	return c
}

// unread returns what travels of a report whatever the rules make of it.
func unread(saved *store.Saved) call.Call {
	content := &saved.Report
	c := call.Call{
		Seq: saved.Seq, Origin: content.Origin.ID, Received: content.Origin.Latest, Reporter: content.Reporter, Ticked: content.Danger, Relayed: content.Relayed,
		Text: textOf(content), Contact: clip(content.Contact, maxContactBytes),
		Plight: plight.Plight{People: content.People, WaterCm: content.WaterCm}, HasPhotos: saved.Photos > 0,
	}
	if slack := content.Origin.Latest.Sub(content.Origin.Earliest); slack > stampSlack {
		c.Slack = slack
	}
	if c.Key = keyOf(&c); c.Sender() != "" {
		c.ID = call.ShortIDOf(content.ID)
	}
	return c
}

// textOf gives an import's tags and remarks the room that the sender's own words leave.
func textOf(content *report.Report) string {
	const leastForRemarks = maxTextBytes / 3
	tags := strings.Join(content.Tags, ", ")
	typed, remarks := cmp.Or(content.Typed(), tags), content.Remarks
	if content.NoDanger {
		remarks = cmp.Or(remarks, "Is a life in danger: no")
	}
	onlyTagsTell := content.Text == "" && !content.Origin.ID.Upgraded() // An upgraded report's key depends on its text.
	if imported := content.Marks != ""; (imported || onlyTagsTell) && tags != "" && tags != typed {
		remarks = strings.TrimSuffix(tags+"; "+remarks, "; ")
	}
	if remarks == "" {
		return clip(typed, maxTextBytes)
	}
	remarks = clip(report.RemarksFollow+remarks, max(maxTextBytes-len(typed)-len(" … "), leastForRemarks))
	return clip(typed, maxTextBytes-len(remarks)) + remarks
}

func keyOf(c *call.Call) uint64 {
	if c.Origin.Upgraded() {
		return c.OldKey(c.Origin.Producer, c.Origin.Counter)
	}
	return call.KeyOf(c.Origin)
}

// call returns a report as it travels.
func (r reader) call(got *reading, says call.Word) call.Call {
	content, c := &got.Report, unread(&got.Saved)
	c.Says, c.Where, c.Indirect = says, r.whereOf(&got.Features), got.Source == feature.Gazetteer || got.Meant
	c.Plight, c.SenderAt = c.Plight.With(got.Plight), r.outweighedPin(got)
	unsureTime := c.Slack > 0 || !got.SavedBy.IsZero()
	c.MayBeStale = unsureTime && (says != call.FollowUp || got.Stance == feature.Disputing)
	c.Unit = clip(r.Extractor.UnitOf(content), maxContactBytes)
	if c.House != "" {
		c.Detail = detailOf(got, &c)
	} else if c.Place == "" && says == call.Danger && !got.Meant {
		c.Detail = clip(strings.Join(placeDetail(got), " "), maxContactBytes)
	}
	if kinds := r.Rules.Lexicon.Kinds; got.Kind > 0 && int(got.Kind) <= len(kinds) && says != call.FollowUp {
		c.Kind = kinds[got.Kind-1].Name
	}
	for _, p := range got.Phrases {
		if p.Listed && got.Source == feature.Gazetteer && p.At == got.Place {
			c.Listed = p.Text
		}
		if c.House != "" && !p.Address {
			c.Area = cmp.Or(c.Area, p.Names[0])
		}
	}
	c.Personal = scene.EchoOf(&c) != 0 && !isWitness([]catalog.Name{{Key: c.Name}}, got, &c)
	if r.scheme == nil || says != call.Danger {
		return c
	}
	if i := r.match(got); i >= 0 {
		event := &r.scheme.Events[i]
		centre, reachM := extent(event)
		heavy := event.LogScore >= catalog.CrowdLogScore(r.Rules)
		pinnedThere, namedThere := !c.Indirect && c.OnSpot(centre), namesTheScene(event, got, &c)
		onTheSpot := len(event.Shape) > 0 && (pinnedThere || namedThere)
		c.Event, c.Crowd = uint64(event.ID), heavy && reachM <= compactM && onTheSpot && r.looksOn(event, got, &c)
	}
	return c
}

// outweighedPin returns the position that a report's sender gave, if a listed place has put the report far from it. Otherwise it is zero.
// A phone at the cloudlet says nothing that the call does not, unless its sender has chosen "here".
func (r reader) outweighedPin(got *reading) geo.Point {
	const slack = 3 // times the stated errors
	if got.Source != feature.Gazetteer {
		return geo.Point{}
	}
	site, pin := r.Rules.Site(r.producer), got.Report.Location
	at, errorM := geo.Point{}, int64(call.SceneM)
	switch {
	case got.Report.Here && site != nil && !got.Report.Relayed && !got.Report.CarriedTo(r.producer):
		at = *site
	case pin != nil && geo.OnEarth(pin.Lat, pin.Lon):
		at, errorM = geo.FromDegrees(pin.Lat, pin.Lon), max(errorM, int64(min(pin.AccuracyM, position.ReachM)))
		if site != nil && !got.Report.Relayed && site.Distance(at) <= r.Rules.Settings.SiteM {
			return geo.Point{}
		}
	}
	if at.Distance(got.Place) <= int64(got.PrecisionM)+slack*errorM {
		return geo.Point{}
	}
	return at
}

// match returns the index of a report's event, or -1. A call that matching panics on has none, and so its own row.
func (r reader) match(got *reading) int {
	event := -1
	err := contain.Run(func() error {
		event = r.scheme.Match(&got.Features, r.Rules.Site(r.producer))
		return nil
	})
	if err != nil {
		slog.Error("a call cannot be matched, so it goes without an event; this is a bug in crest", "seq", got.Seq, "error", err)
	}
	return event
}

func (r reader) whereOf(f *feature.Features) (w call.Where) {
	if f.Source != feature.Nowhere {
		w.At, w.PrecisionM, w.AtSite = f.Place, max(f.PrecisionM, 1), f.Source == feature.Site
	}
	for _, p := range slices.Backward(f.Phrases) {
		if p.Address {
			w.Place, w.House = p.Text, p.Names[0]
			continue
		}
		if w.House == "" {
			w.Place = p.Text
		}
		if r.namesASite(p) {
			w.Name = p.Names[0]
		}
	}
	return w
}

// namesASite reports whether a phrase is of one building or the like, and not of a street or a district.
// Where the lexicon does not know its sort, a short name may be a town's, and a long one is not.
func (r reader) namesASite(p *feature.Phrase) bool {
	words := strings.Fields(p.Names[0])
	compact, wide := p.ExtentM > 0 && p.ExtentM <= 2*call.SceneM, false
	for _, sort := range r.Rules.Lexicon.Facilities {
		if slices.Contains(words, sort.Name) {
			compact, wide = compact || sort.ExtentM == 0, wide || sort.ExtentM > 0
		}
	}
	return (compact || !wide && len(words) > 2) && !slices.ContainsFunc(words, feature.IsStreetSort)
}

// extent returns the centre of an event, and how far it reaches from there.
func extent(e *catalog.ViewEvent) (centre geo.Point, reachM int64) {
	if len(e.Shape) > 0 {
		centre = slices.MaxFunc(e.Shape, func(a, b catalog.Disc) int { return cmp.Compare(a.RadiusM, b.RadiusM) }).Centre
	}
	for _, d := range e.Shape {
		reachM = max(reachM, centre.Distance(d.Centre)+d.RadiusM)
	}
	return centre, reachM
}

// looksOn reports whether a call tells only of an event's own trouble. A household there has its own tick, contact, address, flat or trouble, or is itself at stake.
func (r reader) looksOn(e *catalog.ViewEvent, got *reading, c *call.Call) bool {
	ownAddress := c.House != "" && !slices.ContainsFunc(e.Names, func(n catalog.Name) bool { return n.Key == c.House })
	otherHazards := got.Kinds &^ (r.partOf(e.Kind) | r.kindsOfSafety())
	return got.Kinds.Has(e.Kind) && otherHazards == 0 && !ownAddress && isWitness(e.Names, got, c)
}

// isWitness reports whether a call about a scene with some names has nothing of a household's.
func isWitness(names []catalog.Name, got *reading, c *call.Call) bool {
	answersForm := c.Ticked || got.Report.People > 0 || got.Report.WaterCm > 0
	reachable := c.Contact != "" || phoneNumber.MatchString(got.Report.Text)
	return !answersForm && !reachable && c.Unit == "" && anyoneCouldSay(names, got)
}

var phoneNumber = regexp.MustCompile(`(\d[ ().-]{0,2}){7}`)

// partOf returns a kind and, unless it is one of safety, which goes with any hazard, those that the rules relate to it.
func (r reader) partOf(kind feature.Kind) feature.KindSet {
	parts, kinds := feature.KindSet(1)<<kind, r.Rules.Lexicon.Kinds
	if kind == 0 || int(kind) > len(kinds) || r.kindsOfSafety().Has(kind) {
		return parts
	}
	for i, other := range kinds {
		if slices.Contains(other.Related, kinds[kind-1].Name) {
			parts |= 1 << (i + 1)
		}
	}
	return parts
}

// clip keeps both ends of a long text, since people often end with where they are.
func clip(text string, limit int) string {
	if len(text) > limit {
		text = text[:limit*2/3] + " … " + text[len(text)-limit/3:]
	}
	return strings.ToValidUTF8(text, "")
}
