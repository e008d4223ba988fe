package alarm

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"crest/internal/hub/calls"
	"crest/internal/model/report"
)

func TestAnAddressFillsNoRowOfKinWhoseItMayNotBe(t *testing.T) {
	const address = "12 Elm Street"
	for words, want := range map[string][2]string{
		"My wife and I are at %s": {}, "I am at %s with my mother": {}, "Tell them to come to %s": {},
		"I think the address is %s": {"", address}, "I think he is at %s": {"", address},
		"We are at %s": {address, ""}, "My address is %s": {address, ""},
	} {
		rows := newBoard(newBench(t)).saveEach(texts("Help we are trapped"), texts("My brother is trapped on his roof"), texts(fmt.Sprintf(words, address)))
		isShown := slices.ContainsFunc(rows, func(r calls.Row) bool { return r.Name == address })
		failIf(t, [2]string{rows[0].Name, rows[1].Name} != want || !isShown, rows)
	}
}

func TestABuildingInLowerCaseIsAPlace(t *testing.T) {
	for words, name := range map[string]string{
		"sorry i meant %s": "jefferson school", "%s is flooding, 40 residents trapped": "cypress nursing home",
		"our building is %s": "sunrise apartments", "nou nan %s": "legliz sen jozef",
	} {
		rows := newBoard(newBench(t)).saveEach(says("a", "we are trapped at lincoln school", ""), correcting(1, says("a", fmt.Sprintf(words, name), "")))
		failIf(t, !slices.ContainsFunc(rows, func(r calls.Row) bool { return r.Name == name }), rows)
	}
}

// Each word is tried after every relative's plea, in both orders. It fills the row of whom it plainly places, and no other.
func TestAnAddressFillsOnlyTheRowOfWhomItPlaces(t *testing.T) {
	const address, own = "12 Elm Street", "Help we are trapped"
	const nobody, sender, relative = "nobody", "sender", "relative"
	for words, places := range map[string]string{
		"ADDRESS, my kids are here too": nobody, "My kids are at ADDRESS": nobody, "My house is ADDRESS, my baby is sick": nobody,
		"ADDRESS, please get my KIN too": nobody, "Bring my KIN to ADDRESS": nobody, "My KIN left ADDRESS": nobody, "He is not at ADDRESS": nobody,
		"She is at ADDRESS": nobody, "I forgot the address, ADDRESS": nobody, "My family is at ADDRESS": nobody, "Mis hijos están en ADDRESS": nobody,
		"My KIN lives at ADDRESS": relative, "He lives at ADDRESS": relative, "His house is at ADDRESS": relative, "Sorry, he's at ADDRESS": relative,
		"Él está en ADDRESS":           relative,
		"ADDRESS, the dog is here too": sender, "I am at ADDRESS": sender, "I live at ADDRESS": sender, "ADDRESS, we are upstairs": sender,
	} {
		for _, kin := range []string{"brother", "father", "uncle"} {
			his, word := "My "+kin+" is trapped on his roof", strings.NewReplacer("ADDRESS", address, "KIN", kin).Replace(words)
			for _, pleas := range [][2]string{{own, his}, {his, own}} {
				rows := newBoard(newBench(t)).saveEach(texts(pleas[0]), texts(pleas[1]), texts(word))
				filled := slices.DeleteFunc(slices.Clone(rows), func(r calls.Row) bool { return r.Name != address })
				if want := map[string]string{nobody: word, sender: own, relative: his}[places]; len(filled) != 1 || filled[0].Text != want {
					t.Errorf("%q places %s, but the rows are %s", word, places, summary(rows))
				}
			}
		}
	}
}

func TestAnothersAddressOrADestinationFillsNoSoleRow(t *testing.T) {
	const ours, hers, withHer = "Five of us are trapped, water rising", "My mother is trapped", "I am trapped with my mom"
	check := func(plea string, fills bool, words ...string) {
		for _, word := range words {
			rows := newBoard(newBench(t)).saveEach(texts(plea), texts(strings.Replace(word, "@", "500 Heron Drive", 1)))
			if isShown := rows[len(rows)-1].Name != ""; (rows[0].Name != "") != fills || !isShown {
				t.Errorf("after %q and %q, the rows are %s", plea, word, summary(rows))
			}
		}
	}
	check(ours, false, "my mom lives at @", "my sister is waiting for us at @", "can you take us to @", "please tell my son at @", "we were going to @",
		"she lives at @", "our daughter works at @", "we want to get to @", "my mom and dad live at @", "mi hermana vive en @",
		"We are on the roof my mom lives at @", "Mom was taken to @", "I am on the roof and my brother lives at @", "they took grandpa to @", "Estamos en el techo mi mama vive en @")
	check(ours, true, "@", "come to @", "tell them to come to @", "we moved to @", "we are next to @", "@, my kids are here too", "we are at @ with my mom",
		"my wife and I are at @", "I forgot the address, @", "our house is @",
		"We are at my mom's house at @", "My family is at @", "are you coming to @", "Please go to @", "we are at grandma's at @", "me and dad are at @")
	check(hers, true, "my mom lives at @", "she lives at @")
	check(hers, false, "my son lives at @")
	check(withHer, true, "my mom lives at @")
}

func TestASendersPinPlacesNoRelativeWhoHasAnAddress(t *testing.T) {
	for _, plea := range []string{"My mother is trapped at 12 Elm Street", atElm} {
		for _, words := range []string{"call 504-555-5707", plea} {
			later := says("a", words, "")
			later.Location = &report.Location{Lat: 29.4285, Lon: -89.85, AccuracyM: 10}
			rows := newBoard(newBench(t)).saveEach(says("a", plea, ""), later)
			isOwn := plea == atElm
			failIf(t, (len(rows) == 1) != isOwn || (rows[0].Location != nil) != isOwn, rows)
		}
	}
}
