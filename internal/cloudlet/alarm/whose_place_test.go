package alarm

import (
	"fmt"
	"slices"
	"testing"

	"crest/internal/hub/calls"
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
