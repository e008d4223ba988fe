package feature

import (
	"slices"

	"crest/internal/model/geo"
	"crest/internal/model/plight"
	"crest/internal/model/rules"
)

// Kind n is the lexicon's Kinds[n-1]. Zero is no known kind.
type Kind uint8

// KindSet has bit n set for Kind n.
type KindSet uint64

// Has reports whether k is in s.
func (s KindSet) Has(k Kind) bool { return s>>k&1 == 1 }

// Source says where a report's place came from.
type Source uint8

const (
	// Nowhere means that the report has no usable place.
	Nowhere Source = iota
	// Pin is a position: one that was written, a photo's, or the phone's away from the cloudlet.
	Pin
	// Gazetteer is a place that the text names, or else the form's landmark, for a report with no good pin.
	Gazetteer
	// Site is a pin at the cloudlet itself: weak, since people report from the
	// shelter that they fled to.
	Site
)

// Stance is what a report says of its event.
type Stance uint8

const (
	// Happening is a report of trouble, and the only stance that adds to a score.
	Happening Stance = iota
	// Disputing denies the event, or says that it is over.
	Disputing
	// Aside only asks, offers help or chats, or leaves it in doubt whether an event is over.
	Aside
)

func (s Stance) String() string { return [...]string{"happening", "disputing", "aside"}[s] }

// Features is all that Step knows of a report.
type Features struct {
	// Kinds holds every kind mentioned, and Kind the best supported of them.
	Kinds KindSet
	Kind  Kind
	// Guessed is true if Kind is only the model's reading, or a name's hint. Such a kind is often wrong.
	Guessed bool
	// Stance says whether the report is a vote for its event.
	Stance Stance
	// Danger is true if a life is in danger now. Stance is then Happening.
	Danger bool
	// People says who is in danger, trapped, hurt or missing. It is zero in any other report.
	People People
	// Plight says how grave that is. It too is zero in any other report.
	Plight plight.Plight
	// Unread is true for a text that is mostly in words of no language that the reader knows. It
	// votes, and may be a plea that only a person can hear.
	Unread bool
	// PleaChance says how likely a text that makes no call is to be a plea after all, from 0 for plainly
	// none to MostPleaChance. It is 0 if Danger is true. No ranking depends on it, so Encode and Keep leave it out.
	PleaChance uint8
	// Terms are what a report of trouble speaks of. They are zero in any other.
	Terms Terms
	// Over is what a Disputing report says is over or untrue, and nil in any other.
	Over *Ending
	// Tagged is true if the sender chose a tag, known or not.
	Tagged bool
	// PhotoOnly is true for a report with neither text nor tags. It has no kind,
	// but unlike chatter it is about whatever is at its pin.
	PhotoOnly bool

	Source Source
	Place  geo.Point
	// PrecisionM is the likely error of Place.
	PrecisionM int32
	// Meant is true for a Pin that the sender wrote or chose as the scene. Many may
	// give the very same one, and it is still no device's default.
	Meant bool
	// Wording says more of what a Pin shows.
	Wording Wording
	// Relayed is true for a report with no place that was not made at its cloudlet, whose site then says nothing of it.
	Relayed bool
	// InTown is true for a Pin whose first phrase is worded as a town, whatever its name: "house on fire in Falls Church".
	InTown bool
	// FormerSite, unless nil, is where its cloudlet stood when it saved it, and no longer does.
	FormerSite *geo.Point
	// Distant, unless nil, is the unused pin of a report that is Nowhere.
	Distant *DistantPin

	Phrases []*Phrase
}

// SentFrom returns the site of the cloudlet that saved the report, unless its sender was not there. A name moves
// with its cloudlet, so that it stays one event with what the same people say at the new site.
func (f *Features) SentFrom(site *geo.Point) *geo.Point {
	switch {
	case f.Relayed:
		return nil
	case len(f.Phrases) > 0:
		return site
	}
	return f.Shelter(site)
}

// KindNames returns the names of f's kinds, the main one first.
func (f *Features) KindNames(l *rules.Lexicon) []string {
	names := []string{}
	for i, k := range l.Kinds {
		if kind := Kind(i + 1); kind == f.Kind {
			names = slices.Insert(names, 0, k.Name)
		} else if f.Kinds.Has(kind) {
			names = append(names, k.Name)
		}
	}
	return names
}

// Phrase is a run of words that may name something. Phrases are shared
// between reports and never changed.
type Phrase struct {
	// Text is the run as written, such as "Puente Pelícano". For a place in
	// the gazetteer it is the place's own name, whichever alias was written.
	Text string
	// Names are the normalised names in Text, the most specific first, such as
	// "bridge pelican" and "pelican". A phrase in Features has at least one.
	Names []string
	// Listed is true for a place in the gazetteer, and Aliases are then its other names there.
	Listed  bool
	Aliases []string
	// Address is true for a house or a corner.
	Address bool

	// At and ExtentM are those of a listed place, if no other has its name.
	At      geo.Point
	ExtentM int32
	// Namesakes holds, if several listed places have its name, the phrase as it would be with each of them alone.
	Namesakes []*Phrase
	// Alone, for a house that also goes by its street's name, is the phrase without that.
	Alone *Phrase
}
