package alarm

import (
	"slices"
	"strings"

	"crest/internal/model/call"
	"crest/internal/step/catalog"
)

var (
	// firstPerson makes a message about its sender, or the sender's own.
	firstPerson = strings.Fields(`i im ive me my mine we weve us our yo mi mis nos nosotros nuestro nuestra nuestros nuestras estoy estamos somos tengo tenemos`)
	// nearby puts a trouble beside a place, or in someone's home.
	nearby = strings.Fields(`
		across behind beside by close from front near next opposite outside past home homes house houses trailer
		casa casas cerca detras detrás enfrente frente junto lado por`)
	within, articles = strings.Fields("at in inside en"), strings.Fields("the el la")
)

func usesAny(text string, words []string) bool {
	return slices.ContainsFunc(wordsOf(strings.ToLower(text)), func(word string) bool { return slices.Contains(words, word) })
}

// mayBeOfSender reports whether a message speaks of its sender, or gives a way to reach them.
func mayBeOfSender(got *reading) bool {
	return got.People.HasSender() || got.Report.Contact != "" || usesAny(got.Report.Text, firstPerson) || phoneNumber.MatchString(got.Report.Text)
}

// tellsOfStrangers reports whether a call is plainly about several other people, who are none of its sender's own.
func tellsOfStrangers(got *reading) bool { return got.People.AreSeveralOthers() && !mayBeOfSender(got) }

// namesTheScene reports whether a call's only place is an event's own building, and is worded as
// the scene: "people trapped at Pelican School", but not "people trapped behind Pelican School".
func namesTheScene(e *catalog.ViewEvent, got *reading, c *call.Call) bool {
	isItsOwn := func(n catalog.Name) bool { return n.Key == c.Name && !n.Recurs }
	if len(got.Phrases) != 1 || got.Meant || !slices.ContainsFunc(e.Names, isItsOwn) {
		return false
	}
	before, after, written := strings.Cut(strings.ToLower(got.Report.Text), strings.ToLower(got.Phrases[0].Text))
	if !written || usesAny(before+" "+after+" "+got.Report.Place, nearby) {
		return false
	}
	lead := slices.DeleteFunc(wordsOf(before[strings.LastIndexAny(before, ".,;:!")+1:]), func(word string) bool { return slices.Contains(articles, word) })
	return len(lead) == 0 || slices.Contains(within, lead[len(lead)-1])
}
