package feature

import (
	"html"
	"slices"
	"strings"

	"crest/internal/model/geo"
	"crest/internal/model/position"
	"crest/internal/model/report"
)

// A report may say where in many ways. The first of these that it has is its place:
//
//  1. a position that is written in the place box or the text
//  2. "here" as the sender chose it, unless they type another place (typed_address.go)
//  3. the phone's pin, if that is good and can be the scene
//  4. a listed place that it names
//  5. where its photo was taken, or a pin that had to be mended
//  6. the form's landmark
//  7. the middle of a map that it links to
//  8. "here" in the text, unless it names some other place
//
// One of these that is coarse yields to a finer one that lies inside it.

// Where is what is known of where a report was received.
type Where struct {
	// Site is where the cloudlet stands, or nil.
	Site *geo.Point
	// Fleet holds the sites of all cloudlets, and may be empty.
	Fleet map[string]geo.Point
}

// covers reports whether some cloudlet stands within so many metres of p.
func (w Where) covers(p geo.Point, metres int64) bool {
	if w.Site != nil && w.Site.Distance(p) <= metres {
		return true
	}
	for _, site := range w.Fleet {
		if site.Distance(p) <= metres {
			return true
		}
	}
	return false
}

// spot is one of a report's positions. It has no precision if there is none.
type spot struct {
	at         geo.Point
	precisionM int32
	doubt      position.Doubt
}

func (s spot) usable() bool {
	return s.precisionM > 0 && (s.doubt == position.None || s.doubt == position.Swapped)
}

// coarser is how many times less precise one place must be than another inside it, to yield.
const coarser = 3

// yieldsTo reports whether s is coarse, and finer lies inside it.
func (s spot) yieldsTo(finer spot) bool {
	return finer.usable() && s.precisionM >= coarser*finer.precisionM && s.at.Distance(finer.at) <= int64(coarser*s.precisionM+finer.precisionM)
}

// spotOf reads a pin. With no site, the place that the report names can show it to be wrong.
func (w Where) spotOf(pin *report.Location, named *geo.Point) spot {
	if pin == nil || geo.OnEarth(pin.Lat, pin.Lon) && geo.FromDegrees(pin.Lat, pin.Lon) == (geo.Point{}) {
		return spot{}
	}
	from := w.Site
	if from == nil {
		from = named
	}
	at, doubt := position.Mend(pin.Lat, pin.Lon, from)
	if doubt != position.None && geo.OnEarth(pin.Lat, pin.Lon) {
		if given := geo.FromDegrees(pin.Lat, pin.Lon); w.covers(given, position.ReachM) || named != nil && named.Distance(given) <= townM {
			at, doubt = given, position.None
		}
	}
	return spot{at, accuracyM(pin, at), doubt}
}

// Placing is what a sender should be told of a report's place.
type Placing struct {
	// Placed is false if nothing says where the event is. A name that is not listed will do.
	Placed bool
	// Address means that it has what may be a house's address, and Elsewhere that "here" yields to what it types.
	Address, Elsewhere bool
	// Doubt is what was wrong with a position in the report, which is saved all the same.
	Doubt position.Doubt
}

// Placing reads a report for its receipt.
func (e *Extractor) Placing(rep *report.Report, where Where) (p Placing) {
	if rep.Withdraws { // It says nothing, and is not read.
		return p
	}
	e.readOrRaise(rep, where, func(r *reading, f Features) {
		p = Placing{Address: r.typesAddress(&f), Elsewhere: where.Site != nil && r.typesAnotherPlace(&f, *where.Site), Doubt: r.doubt}
		p.Placed = f.Source == Pin || f.Source == Gazetteer || r.namesPlace(&f) || p.Address || rep.Here
	})
	return p
}

// locate sets f's place, once its kinds and phrases are known. written is the
// position in the report's words, if it has a precision.
func (r *reading) locate(f *Features, rep *report.Report, where Where, written position.Fix) {
	// Even a listed place far from every site vouches for a pin beside it, since it may be the sites that are wrong.
	named := r.namedSpot(nil, Where{})
	var landmark *geo.Point
	if named.usable() && (where.Site != nil || named.precisionM < unknownExtentM) {
		landmark = new(named.at)
	}
	named = r.namedSpot(nil, where)
	pin, photo := where.spotOf(rep.Location, landmark), where.spotOf(rep.PhotoLocation, landmark)
	typed := typedSpot(written, where, named, pin)
	r.doubt = max(pin.doubt, typed.doubt)

	// The site is the sender's whereabouts only if the report was made there.
	sendersSite := where.Site
	if rep.Relayed {
		sendersSite = nil
	}
	if rep.Here && sendersSite != nil && !r.typesAddress(f) && !r.boxSurelyNamesAPlace() && !r.atSite(pin, sendersSite) {
		pin = spot{} // It is stale. If the tick yields, the words alone say where.
	}
	good := pin.usable() && pin.doubt == position.None && !r.atSite(pin, sendersSite)
	if good && r.writesFromAfar(f, rep, pin, where) {
		good, pin, r.doubt = false, spot{}, position.Far
	}
	if good {
		// A coarse pin still rules out a place of that name that is far from it.
		named = r.namedSpot(&pin, where)
		if r.mayWriteFromAfar(f, pin) {
			pin.precisionM = max(pin.precisionM, townM)
		}
	}
	weak := photo
	if !weak.usable() && pin.doubt == position.Swapped {
		weak = pin
	}
	near := landmarkSpot(rep.Landmark)
	switch {
	case typed.usable() && !written.View && (!good || !typed.yieldsTo(pin)):
		f.mean(typed)
	case rep.Here && sendersSite != nil && !r.typesAnotherPlace(f, *sendersSite):
		f.mean(spot{at: *sendersSite, precisionM: defaultAccuracyM})
	case good && !named.usable() && !pin.yieldsTo(photo):
		f.place(Pin, pin)
		if pin.yieldsTo(near) {
			r.placeByLandmark(f, rep.Landmark)
		}
	case weak.usable() && (!named.usable() || weak.precisionM < named.precisionM && named.at.Distance(weak.at) <= int64(coarser*named.precisionM)):
		f.place(Pin, weak)
	case named.usable() && !named.yieldsTo(near) && !named.yieldsTo(typed):
		f.place(Gazetteer, named)
	case near.usable() && (!named.usable() || named.yieldsTo(near)):
		r.placeByLandmark(f, rep.Landmark)
	case typed.usable():
		f.mean(typed)
	case sendersSite != nil:
		r.placeAtSite(f, *sendersSite, pin, rep.Here)
	}
	r.keepDistantPin(f, pin)
	if f.Source == Pin && f.Wording == Unworded {
		f.Wording = r.wordingOfPin(f)
	}
}

// placeAtSite places a report that has only the sender's own whereabouts. A phone may reach
// the cloudlet from some way off, so a plain "here" is the site only if a pin agrees.
// A "here" that has yielded to what may be another place, as tickYielded says of the form's, still tells where the sender is.
func (r *reading) placeAtSite(f *Features, site geo.Point, pin spot, tickYielded bool) {
	pinned := pin.usable() && r.atSite(pin, &site)
	here, isOfShelter := r.saysHere(f), r.tellsOfTheShelter(f)
	switch {
	case (here == surely || isOfShelter || here == perhaps && pinned && pin.precisionM <= unknownExtentM) && !r.typesAddress(f):
		if f.mean(spot{at: site, precisionM: defaultAccuracyM}); here == unlikely && !pinned && !tickYielded {
			f.Wording = AtPresumedShelter
		}
	case pinned:
		f.place(Site, spot{at: site, precisionM: pin.precisionM})
	case here == surely, isOfShelter, here == perhaps && pin.doubt != position.Far, tickYielded: // A distant pin may show that the site is wrong.
		f.place(Site, spot{at: site, precisionM: compactM})
	}
}

func (f *Features) place(source Source, s spot) {
	f.Source, f.Place, f.PrecisionM = source, s.at, quantise(s.precisionM)
}

func (f *Features) mean(s spot) {
	f.place(Pin, s)
	f.Meant = true
}

// typedSpot completes a short code by the place that is named, or else by the site or the pin.
func typedSpot(fix position.Fix, where Where, named, pin spot) spot {
	s := spot{at: fix.At, precisionM: fix.PrecisionM}
	switch {
	case fix.PrecisionM == 0:
	case fix.Short() && named.usable() && (where.Site == nil || where.covers(named.at, position.ReachM)):
		s.at = fix.Nearest(named.at)
	case fix.Short() && where.Site == nil:
		if s.at = fix.Nearest(pin.at); !pin.usable() {
			return spot{}
		}
	case where.Site != nil && !where.covers(s.at, position.ReachM):
		s.doubt = position.Far
	case fix.Swapped:
		s.doubt = position.Swapped
	}
	return s
}

// namedSpot returns the best listed place that the report names, of those within reach of a cloudlet.
// With a pin, it is one that the pin yields to.
func (r *reading) namedSpot(pin *spot, where Where) spot {
	for _, h := range r.hits {
		s := spot{at: r.gazetteer.At(h.place), precisionM: r.gazetteer.extent(h.place)}
		if r.isInReach(h, where) && (pin == nil || pin.yieldsTo(s)) {
			return s
		}
	}
	return spot{}
}

// isInReach reports whether a hit is one certain place, within reach of a cloudlet.
func (r *reading) isInReach(h hit, where Where) bool {
	return !h.ambiguous && (where.Site == nil || where.covers(r.gazetteer.At(h.place), position.ReachM))
}

// atSite reports whether a pin is only the sender's own, at the cloudlet. A coarse fix earns only
// so much allowance: it is no more likely to come from the shelter than from anywhere else in its circle.
func (e *Extractor) atSite(pin spot, site *geo.Point) bool {
	return site != nil && e.siteM > 0 && site.Distance(pin.at) <= e.siteM+min(int64(pin.precisionM), e.siteM)/2
}

// nearM is how far from a landmark something that is near it may be.
const nearM = 250

func landmarkSpot(l *report.Landmark) spot {
	if l == nil || !geo.OnEarth(l.Lat, l.Lon) || l.Lat == 0 && l.Lon == 0 {
		return spot{}
	}
	return spot{at: geo.FromDegrees(l.Lat, l.Lon), precisionM: nearM}
}

// placeByLandmark places a report by the form's landmark. If it names a place of its own, such as a
// house or a street, that says which place it is, and the landmark only about where.
func (r *reading) placeByLandmark(f *Features, l *report.Landmark) {
	switch s := landmarkSpot(l); {
	case !r.namesOtherPlace(f, l):
		r.placeNear(f, l)
	case f.Phrases[0].Address:
		f.place(Gazetteer, s)
	default:
		s.precisionM = 2 * nearM // too rough to join two places by the landmark that they share
		f.mean(s)
	}
}

// placeNear puts a report at the form's landmark. One with no kind does not take
// the landmark's name, by which it would count for whatever has happened to that.
func (r *reading) placeNear(f *Features, l *report.Landmark) {
	s := landmarkSpot(l)
	var name *Phrase
	if place, listed := r.gazetteer.indexOf(l.Name); listed {
		name, s.precisionM = r.listedPhrase(place), max(nearM, r.gazetteer.extent(place))
	} else {
		name = r.unlistedName(l)
	}
	if f.Kind == 0 || name == nil || len(name.Names) == 0 {
		s.precisionM = compactM
		f.mean(s)
		return
	}
	if name.Listed {
		f.place(Gazetteer, s)
	} else {
		f.mean(s) // the hub cannot look it up, so only the report says where it is
	}
	others := slices.DeleteFunc(slices.Clone(f.Phrases), name.sameAs)
	f.Phrases = append([]*Phrase{name}, others[:min(len(others), MaxPhrases-1)]...)
}

// unlistedName returns the phrase of a landmark that the gazetteer lacks, or nil if it has no name.
func (r *reading) unlistedName(l *report.Landmark) *Phrase {
	if plain := r.tidyName(l.Name); len(plain) > 0 {
		if name := r.phrases.get(plain, r.newPhrase); name != nil && len(name.Names) > 0 {
			return name
		}
	}
	return nil
}

func (p *Phrase) sameAs(other *Phrase) bool { return p.Names[0] == other.Names[0] }

// namesOtherPlace is namesPlace, unless the report only repeats the name of its unlisted landmark.
func (r *reading) namesOtherPlace(f *Features, l *report.Landmark) bool {
	if !r.namesPlace(f) {
		return false
	}
	name := r.unlistedName(l)
	return name == nil || len(r.hits)+len(r.addresses) > 0 || !name.sameAs(f.Phrases[0])
}

// tidyName returns the first words of a name, as a phrase is written.
func (r *reading) tidyName(name string) (text []byte) {
	for p := range pieces(name[:min(len(name), maxTagBytes)]) {
		if len(text)+1+len(p.raw) > maxPhraseBytes {
			break
		}
		if len(text) > 0 {
			text = append(text, ' ')
		}
		text = append(text, p.raw...)
	}
	return text
}

// namesPlace reports whether the report has what is surely the name of a place, listed or not.
func (r *reading) namesPlace(f *Features) bool {
	return len(f.Phrases) > 0 && (len(r.hits)+len(r.addresses) > 0 || slices.ContainsFunc(r.candidates, func(c candidate) bool { return c.place }))
}

// coarsestM is the worst precision of a written position. "5 y 7" in the place box is a corner.
const coarsestM = 5000

// cutPosition returns as much of text as is read, without its first position, and that position.
func cutPosition(text string, limit int, withinM int32, site *geo.Point, find func(string, *geo.Point) (position.Fix, bool)) (string, position.Fix) {
	if text == "" {
		return "", position.Fix{}
	}
	text = text[:min(len(text), limit+maxTextBytes)] // a link is long, and comes last
	text = plainDigits(html.UnescapeString(text))
	fix, ok := find(text, site)
	if !ok && site == nil && strings.Contains(text, "+") {
		fix, ok = find(text, &geo.Point{}) // typedSpot completes it
		ok = ok && fix.Short()
	}
	if ok && fix.PrecisionM <= withinM {
		text = text[:fix.From] + "," + text[fix.To:]
	} else {
		fix = position.Fix{}
	}
	return text[:min(len(text), limit)], fix
}
