package alarm

import (
	_ "embed"
	"slices"
	"strings"

	"crest/internal/model/call"
	"crest/internal/step/catalog"
)

// firstPerson makes a message about its sender, or the sender's own.
var firstPerson = strings.Fields(`
	i im ive me my mine we weve us our yo mi mis nos nosotros nuestro nuestra nuestros nuestras estoy estamos somos tengo tenemos
	je j mon ma mes moi nous notre m mwen nou tôi toi chúng mình em`)

// witnessText has people in general, counts, troubles, calls for help, and the words that join those. It has no word for
// kin, for a sender, or for a place beside or within another. A word that is missing only gives a witness a row of their own.
//
//go:embed witness.txt
var witnessText string

var witnessWords = strings.Fields(witnessText)

// mayBeOfSender reports whether a message speaks of its sender, or gives a way to reach them.
func mayBeOfSender(got *reading) bool {
	reachable := got.Report.Contact != "" || phoneNumber.MatchString(got.Report.Text)
	return reachable || speaksOfSender(got)
}

func speaksOfSender(got *reading) bool {
	isOwn := func(word string) bool { return slices.Contains(firstPerson, word) }
	return got.People.HasSender() || slices.ContainsFunc(call.WordsOf(strings.ToLower(got.Report.Text)), isOwn)
}

// anyoneCouldSay reports whether a call tells of several people in general, and has no word but its scene's own names and witnessWords.
func anyoneCouldSay(names []catalog.Name, got *reading) bool {
	var ofScene []string
	for _, p := range got.Phrases {
		if slices.ContainsFunc(names, func(n catalog.Name) bool { return n.Key == p.Names[0] }) {
			ofScene = append(ofScene, call.WordsOf(strings.ToLower(p.Text+" "+strings.Join(p.Aliases, " ")))...)
		}
	}
	words := call.WordsOf(strings.ToLower(got.Report.Text + " " + got.Report.Place))
	for i, word := range words {
		isCount := strings.Trim(word, "0123456789") == "" && (i == 0 || !slices.Contains(buildingWords, words[i-1]))
		if !isCount && !slices.Contains(ofScene, word) && !slices.Contains(witnessWords, word) {
			return false
		}
	}
	return got.People.AreSeveralOthers()
}

// buildingWords are the witnessWords after which a number says which building.
var buildingWords = strings.Fields("building edificio bâtiment immeuble")

// namesTheScene reports whether a call's only place is an event's own building.
func namesTheScene(e *catalog.ViewEvent, got *reading, c *call.Call) bool {
	isItsOwn := func(n catalog.Name) bool { return n.Key == c.Name && !n.Recurs }
	return len(got.Phrases) == 1 && !got.Meant && slices.ContainsFunc(e.Names, isItsOwn)
}
