package call

import (
	"slices"
	"time"
)

// Facts are what a cloudlet reads in one report's own words, so that package scene can work out how it bears on its sender's others.
// None depends on what else the cloudlet has, so every cloudlet gives the same ones.
type Facts struct {
	// Hazards has a bit for each kind of trouble that it tells of, by the kind's number in the rules. Rescue, medical and missing go with any hazard, and have none.
	Hazards uint64 `json:"hazards,omitempty"`
	// Persons are the third persons of a call, of a possible plea, or of a later message with a place.
	Persons Persons `json:"persons,omitzero"`
	// AboutSenderOnly means that a call has no third person at stake, or at its place.
	AboutSenderOnly bool `json:"about_sender,omitempty"`
	// OnlyPlaceOrContact means that it says nothing else: "we are at 12 Oak Street, please call us".
	OnlyPlaceOrContact bool `json:"only_place,omitempty"`
	// NewSubject means that a later message has a subject of its own, so that a stranger may begin with it.
	NewSubject bool `json:"new_subject,omitempty"`
	// MentionsSender means that a later message with Hazards speaks of its sender, or gives a way to reach them.
	MentionsSender bool `json:"mentions_sender,omitempty"`
	// DeniesDanger means that its sender has answered that no life is in danger.
	DeniesDanger bool `json:"denies_danger,omitempty"`
	// DeniesDrill means that its sender says that it is no drill, during one or soon after.
	DeniesDrill bool `json:"denies_drill,omitempty"`
	// HeldInADrill means that it has no seq yet, and that its form has said "exercise".
	HeldInADrill bool `json:"held_in_a_drill,omitempty"`

	// Whose says whom a later message puts at its place.
	Whose Whose `json:"whose,omitempty"`
	// LeadsFromOther means that a particular third person leads up to that place in any way: "tell my son at 40 Oak Avenue".
	LeadsFromOther bool `json:"leads_from_other,omitempty"`
	// PlacesNobody means that nobody need be there: "take us to 40 Oak Avenue".
	PlacesNobody bool `json:"places_nobody,omitempty"`
	// Here means that a later message has its cloudlet's position, because its sender chose "here".
	Here bool `json:"here,omitempty"`

	Relief   Relief   `json:"relief,omitempty"`
	Language Language `json:"language,omitempty"`
	// Written is the time that an imported report or a text message gives, or zero.
	Written time.Time `json:"written,omitzero"`

	// Vague means that a correction names no danger, and Uncounted that it gives no number of people. Its Plight has guesses for those.
	Vague     bool `json:"no_danger,omitempty"`
	Uncounted bool `json:"no_count,omitempty"`
	// PeopleInField means that a correction has its number of people from a field of the report, and not from its words.
	PeopleInField bool `json:"people_in_field,omitempty"`
	// HarmlessRemarks means that an imported correction has remarks, and that none of them is a plea.
	HarmlessRemarks bool `json:"harmless_remarks,omitempty"`
}

// Whose is who is at the place that a message gives.
type Whose uint8

// The first is for a place that stands alone.
const (
	Unsaid Whose = iota
	Senders
	// Anothers is for a third person who is plainly there: "he is at 40 Oak Avenue".
	Anothers
	// Eithers is for a message that speaks of a third person, and may place them or its sender.
	Eithers
)

// Relief is whether a message says that some trouble is over or untrue.
type Relief uint8

// A Retraction does not say of what: "false alarm".
const (
	NoRelief Relief = iota
	Over
	Retraction
)

// Language says whether the reader knows that of a message. Most calls are Unchecked.
type Language uint8

// A message in a Foreign one may be a plea.
const (
	Unchecked Language = iota
	Familiar
	Foreign
)

// Persons are the third persons of a text.
type Persons struct {
	// Any is also set for those who have no noun, as "they".
	Any    bool `json:"any,omitempty"`
	Male   bool `json:"male,omitempty"`
	Female bool `json:"female,omitempty"`
	// Nouns has a hash below NounHashes of each word for them, the same for "mom" and "mother".
	Nouns []uint16 `json:"nouns,omitempty"`
}

// Two nouns have the same hash once in NounHashes times. A message has at most MostNouns.
const (
	NounHashes = 1 << 12
	MostNouns  = 8
)

// AreAmong reports whether all of them may be those of an earlier text.
func (p *Persons) AreAmong(earlier *Persons) bool {
	otherSex := (earlier.Male || earlier.Female) && (p.Male && !earlier.Male || p.Female && !earlier.Female)
	return !otherSex && !slices.ContainsFunc(p.Nouns, func(noun uint16) bool { return !slices.Contains(earlier.Nouns, noun) })
}

// The bits of the facts' first number, the commonest lowest. Three choices of two bits each lie below the last.
const (
	aboutSenderFact = 1 << iota
	hazardsFact
	anyPersonFact
	nounsFact
	maleFact
	femaleFact
	newSubjectFact
	onlyPlaceFact
	mentionsSenderFact
	writtenFact
	leadsFromOtherFact
	placesNobodyFact
	hereFact
	vagueFact
	uncountedFact
	peopleInFieldFact
	deniesDangerFact
	harmlessRemarksFact
	languageFact
	whoseFact  = languageFact << 2
	reliefFact = whoseFact << 2
	choiceMask = 3

	deniesDrillFact  = reliefFact << 2
	heldInADrillFact = 1 << 25
	factBits         = 26
)

func (x *Facts) bits() uint64 {
	p := &x.Persons
	return bitsOf(
		x.AboutSenderOnly, x.Hazards != 0, p.Any, len(p.Nouns) > 0, p.Male, p.Female, x.NewSubject, x.OnlyPlaceOrContact, x.MentionsSender,
		!x.Written.IsZero(), x.LeadsFromOther, x.PlacesNobody, x.Here, x.Vague, x.Uncounted, x.PeopleInField, x.DeniesDanger, x.HarmlessRemarks,
	) | uint64(x.Language&choiceMask)*languageFact | uint64(x.Whose&choiceMask)*whoseFact | uint64(x.Relief&choiceMask)*reliefFact |
		bitsOf(x.DeniesDrill)*deniesDrillFact | bitsOf(x.HeldInADrill)*heldInADrillFact
}

// write gives Written as a step from the time at which the report was received.
func (x *Facts) write(f fields, received time.Time) {
	f.Number(factsField, factBits, x.bits())
	if x.Hazards != 0 {
		f.Number(hazardsField, 64, x.Hazards)
	}
	nouns := x.Persons.Nouns[:min(len(x.Persons.Nouns), MostNouns)]
	for i, noun := range nouns {
		choice(f, nounField, uint64(noun%NounHashes)<<1|bitsOf(i+1 < len(nouns)))
	}
	if !x.Written.IsZero() {
		step(f, writtenField, min(max(milliOf(x.Written), 1), lastMilli)-milliOf(received))
	}
}

func readFacts(f fields, received time.Time) (x Facts) {
	bits := f.Number(factsField, factBits, 0)
	has := func(fact uint64) bool { return bits&fact != 0 }
	x.AboutSenderOnly, x.NewSubject, x.OnlyPlaceOrContact, x.MentionsSender = has(aboutSenderFact), has(newSubjectFact), has(onlyPlaceFact), has(mentionsSenderFact)
	x.LeadsFromOther, x.PlacesNobody, x.Here, x.DeniesDanger = has(leadsFromOtherFact), has(placesNobodyFact), has(hereFact), has(deniesDangerFact)
	x.Vague, x.Uncounted, x.PeopleInField, x.HarmlessRemarks = has(vagueFact), has(uncountedFact), has(peopleInFieldFact), has(harmlessRemarksFact)
	x.DeniesDrill, x.HeldInADrill = has(deniesDrillFact), has(heldInADrillFact)
	x.Persons = Persons{Any: has(anyPersonFact), Male: has(maleFact), Female: has(femaleFact)}
	x.Language, x.Whose, x.Relief = Language(bits/languageFact&choiceMask), Whose(bits/whoseFact&choiceMask), Relief(bits/reliefFact&choiceMask)
	if has(hazardsFact) {
		x.Hazards = f.Number(hazardsField, 64, 0)
	}
	for more := has(nounsFact); more && len(x.Persons.Nouns) < MostNouns; {
		n := choice(f, nounField, 0)
		x.Persons.Nouns, more = append(x.Persons.Nouns, uint16(n>>1%NounHashes)), n&1 == 1
	}
	if has(writtenFact) {
		x.Written = time.UnixMilli(min(max(milliOf(received)+step(f, writtenField, 0), 1), lastMilli)).UTC()
	}
	return x
}
