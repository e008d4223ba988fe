package alarm

import (
	"slices"
	"strings"
	"unicode"

	"crest/internal/cloudlet/sms"
	"crest/internal/model/call"
	"crest/internal/model/plight"
	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/step/feature"
)

// addFacts gives a message what its own report says. It looks at no other report, so any cloudlet gives the same.
func (r reader) addFacts(c *call.Call, got *reading) {
	content, isCall := &got.Report, c.Says == call.Danger
	if at, given := report.ParseTime(content.Time); given && (content.Relayed || sms.Brought(content)) {
		c.Written = at.UTC()
	}
	// The reader may take all the words of an unknown language for names.
	c.OnlyPlaceOrContact = isBare(got) && (!isCall || !c.Ticked && !r.mayHideAPlea(got))
	if amends := !isCall || c.OnlyPlaceOrContact || content.IsCorrection(); amends && isStrayNoun(got, c.Place) {
		c.Place, c.Name = "", ""
	}
	if content.IsCorrection() && c.Plight != (plight.Plight{}) {
		stated := r.Extractor.StatedIn(content)
		c.Vague, c.Uncounted, c.PeopleInField = !stated.Danger, !stated.People && content.People == 0, content.People > 0
	}
	if content.Relayed && content.IsCorrection() && content.Remarks != "" {
		c.HarmlessRemarks = !slices.ContainsFunc(report.WordsOfRemarks(content.Remarks), func(words string) bool { return r.Extractor.Extract(&report.Report{Text: words}, nil).Danger })
	}
	var of feature.Subjects
	if isCall || c.Place != "" || got.pleaChance() > 0 {
		of = r.Extractor.SubjectsOf(content, c.Place)
		c.Persons = of.Persons()
	}
	if isCall {
		c.DeniesDrill = got.deniesDrill
		c.Hazards = uint64(got.Kinds &^ r.kindsOfSafety())
		if got.Unread {
			c.Language = call.Foreign
		}
		c.AboutSenderOnly = got.People&^feature.We == 0 && !of.Destination && !of.LeadsFromOther
	}
	if !isCall || c.OnlyPlaceOrContact { // Such a plea may only add to a call.
		r.addLaterFacts(c, got, of)
	}
	if c.Place != "" && c.Listed == "" && (c.Language == call.Foreign || c.Ticked && c.House == "" && r.mayHideAPlea(got)) {
		r.dropGuessedName(c, got)
	}
}

// dropGuessedName is for a text in an unknown language, whose first words the reader takes for a name. That must not part
// the text from its address, title a scene or join two households. It stays a place if it names a sort of one, or is from the form's box.
// Otherwise a name with a number, which may be a house's, takes its place.
func (r reader) dropGuessedName(c *call.Call, got *reading) {
	isSort := func(word string) bool {
		return slices.ContainsFunc(r.Rules.Lexicon.Facilities, func(sort rules.Synonyms) bool { return sort.Name == word })
	}
	isSurePlace := func(p *feature.Phrase) bool {
		return p.Text == c.Place && (p.Address || slices.ContainsFunc(strings.Fields(p.Names[0]), isSort))
	}
	isInBox := strings.Contains(strings.ToLower(got.Report.Place), strings.ToLower(c.Place))
	c.Name = ""
	if !isInBox && !slices.ContainsFunc(got.Phrases, isSurePlace) {
		c.Place = r.numberedName(got)
	}
}

// numberedName returns the first of a report's names that has a number, or that one follows as in an address, or else "".
func (r reader) numberedName(got *reading) string {
	hasAnAddress := r.Extractor.Placing(&got.Report, feature.Where{}).Address
	for _, p := range got.Phrases {
		_, after, _ := strings.Cut(got.Report.Text, p.Text+" ")
		if strings.ContainsFunc(p.Text, unicode.IsDigit) || hasAnAddress && strings.IndexFunc(after, unicode.IsDigit) == 0 {
			return p.Text
		}
	}
	return ""
}

// addLaterFacts adds those that matter only after a call. of are the report's subjects, if it has a place or may be a plea.
func (r reader) addLaterFacts(c *call.Call, got *reading, of feature.Subjects) {
	if c.Says != call.Danger {
		c.Hazards = uint64(r.trouble(got))
		c.MentionsSender = c.Hazards != 0 && mayBeOfSender(got)
		c.DeniesDanger = got.Report.NoDanger
		if r.fireMayReachSender(c, got) {
			c.Plight.Signs |= plight.Fire
		}
		speaksOfDanger := got.Stance == feature.Happening || got.Kinds&r.kindsOfSafety() != 0
		c.NewSubject = r.isOffSubject(got, c) || !c.OnlyPlaceOrContact && !speaksOfDanger
	}
	if c.Place != "" {
		c.Whose = whosePlace(got, of)
		c.LeadsFromOther, c.PlacesNobody = of.LeadsFromOther && !got.Report.IsCorrection(), of.Destination && !got.Report.IsCorrection()
	}
	site := r.Rules.Site(r.producer)
	c.Here = got.Report.Here && site != nil && c.At == *site
	switch {
	case got.Over.Retracts():
		c.Relief = call.Retraction
	case got.Over != nil:
		c.Relief = call.Over
	}
	if c.Language = call.Familiar; !got.Danger && r.mayHideAPlea(got) {
		c.Language = call.Foreign
	}
}

// fireMayReachSender reports whether a later message tells of fire, smoke or gas. A place that it names is elsewhere, unless that is
// an address, which package scene compares with the call's, or unless its sender speaks of themselves too.
func (r reader) fireMayReachSender(c *call.Call, got *reading) bool {
	stands := c.Says == call.FollowUp && got.Stance == feature.Happening && !c.DeniesDanger
	return stands && r.Extractor.HasFireOrGas(feature.KindSet(c.Hazards)) && (c.Place == "" || c.House != "" || speaksOfSender(got))
}

// isOffSubject reports whether a message that is no call is plainly not about its sender's danger.
func (r reader) isOffSubject(got *reading, c *call.Call) bool {
	return c.Says != call.AllClear && (c.Hazards != 0 || !c.OnlyPlaceOrContact && r.changesSubject(got))
}

func whosePlace(got *reading, of feature.Subjects) call.Whose {
	switch {
	case of.Others && of.PlacesOther && !of.Sender:
		return call.Anothers
	case of.Others:
		return call.Eithers
	case of.Sender, !of.Witness && speaksOfSender(got):
		return call.Senders
	}
	return call.Unsaid
}
