package feature

import (
	"cmp"
	"slices"
	"strings"

	"crest/internal/model/position"
	"crest/internal/model/report"
	trained "crest/internal/step/sense"
)

// Subjects says whom a text may be about.
type Subjects struct {
	// Witness means that the sender only tells of something, as in "I think".
	Sender, Others, Witness bool
	// PlacesOther means that the text plainly puts a third person at its place: "He is at 40 Oak Avenue".
	PlacesOther bool
	// LeadsFromOther means that a particular third person, and not the sender, leads up to its place in any way: "Tell my son at 40 Oak Avenue".
	LeadsFromOther bool
	// Destination means that nobody need be at its place yet: "Take us to 40 Oak Avenue".
	Destination bool

	// nouns are its words for third persons, and sex what it shows of theirs.
	nouns []string
	sex   People
}

var (
	othersPossessives = strings.Fields("his their su sus")
	// placingWords may stand before a place where somebody is. Any other word leaves that in doubt: "He left 12 Elm Street".
	placingWords = strings.Fields(`a address am and are at home house in inside is it its live lives located location m my now of on our over re roof s still stuck that the trapped
		casa de direccion el en es esta estan la mi mis nuestra nuestro que vive viven`)
)

// SubjectsOf reads a report's text, which gives a place.
func (e *Extractor) SubjectsOf(rep *report.Report, place string) (s Subjects) {
	placeWords := strings.Fields(strings.ToLower(place))
	e.skim(rep, Where{}, func(r *reading, _ position.Fix) {
		var otherLeads, onlyPlaces, placed bool // The first two are of the clause so far.
		clause := 0
		for i := range r.inBox {
			t := &r.tokens[i]
			if i == 0 || t.gap >= comma {
				clause, otherLeads, onlyPlaces = i, false, true
			}
			if !placed && (r.inHouse(i) || slices.Contains(placeWords, strings.ToLower(t.raw))) {
				placed, s.PlacesOther = true, otherLeads && onlyPlaces
				s.LeadsFromOther, s.Destination = r.leadsFromOther(clause, i), r.leadsToDestination(clause, i)
			}
			if !r.partOfName(i) {
				isOther := s.note(r, i)
				isPlacing := t.pronoun() != 0 || slices.Contains(placingWords, t.own.text) || slices.Contains(witnessing, t.own.text)
				otherLeads, onlyPlaces = otherLeads || isOther, onlyPlaces && (isOther || isPlacing)
			}
		}
	})
	return s
}

var (
	ownPossessives = strings.Fields("my our mi mis nuestro nuestra nuestros nuestras")
	// accompanying words put the sender beside somebody, and arriving ones put help or the sender at a place.
	accompanying = strings.Fields("and with w y con")
	locating     = strings.Fields("at in inside on en")
	arriving     = strings.Fields("come coming send hurry help boat boats next close moved went made got climbed swam")
	// dwellings follow a person whose home is meant: "my mom's house".
	dwellings  = strings.Fields("s house home place apartment apt flat trailer casa")
	travelling = strings.Fields("going heading headed trying")
	heading    = strings.Fields("to toward towards hacia")
)

// leadsFromOther goes by the last third person before a place. A clause may run on without a comma, so an earlier "we are on the roof" makes nobody their guest.
func (r *reading) leadsFromOther(clause, place int) bool {
	last := -1
	for i := clause; i < place; i++ {
		isParticular := r.anyWord(clause, i, ownPossessives) || sexes[trained.Respell(r.tokens[i].own.text)] != 0
		if r.person(i).nouns() != 0 && isParticular || r.tokens[i].pronoun() == somebody || r.isSpanishHe(i) {
			last = i
		}
	}
	if last < 0 {
		return false
	}
	hasOwnVerb := last+1 < place && !r.anyWord(last+1, last+2, locating) && !r.anyWord(last+1, last+2, dwellings)
	isTheirGuest := r.senderIsThere(clause, place) && r.anyWord(clause, min(clause+4, place), locating) && !hasOwnVerb
	if hasOwnVerb && r.senderIsThere(clause, last) {
		clause = last // "I am on the roof and my brother lives at"
	}
	together := r.anyWord(clause, place, accompanying) && (r.anyOwn(clause, place) || !slices.Contains(ownPossessives, r.tokens[clause].own.text))
	return !together && !isTheirGuest && !r.anyWord(clause, place, hereWords)
}

func (r *reading) leadsToDestination(clause, place int) bool {
	senderTravels := r.anyOwn(clause, place) || slices.Contains(travelling, r.tokens[clause].own.text)
	return senderTravels && r.anyWord(max(clause, place-1), place, heading) && !r.anyWord(clause, place, arriving)
}

// note takes in token i, and reports whether it stands for a third person.
func (s *Subjects) note(r *reading, i int) (isOther bool) {
	text, next := r.tokens[i].own.text, r.after(i).own.text
	who := r.tokens[i].pronoun() | r.person(i)
	tells := who.HasSender() && slices.Contains(witnessing, next)
	// "Them" may be the rescuers, and "I forgot" or "I cannot reach" may lead to anybody's place.
	mayBeEither := text == "them" || text == "i" && !tells && !slices.Contains(placingWords, next)
	isOther = r.isSpanishHe(i) || who&others != 0 || slices.Contains(othersPossessives, text)

	s.Others = s.Others || isOther || mayBeEither
	s.Sender = s.Sender || who.HasSender() && !tells || mayBeEither || slices.Contains(hereWords, text)
	s.Witness = s.Witness || tells
	s.sex |= sexes[trained.Respell(text)]
	if noun := trained.Respell(text); r.person(i) != 0 {
		singular := strings.TrimSuffix(noun, "s")
		s.nouns = append(s.nouns, cmp.Or(sameNoun[noun], sameNoun[singular], singular))
	}
	return isOther
}
