package alarm

import (
	"slices"
	"strings"
	"testing"
)

func TestACallersLaterWordOfFireAddsItsPoints(t *testing.T) {
	for want, later := range map[bool]string{
		true: `The house is on fire|There is smoke in here now|We smell gas|the kitchen is burning|flames in the hallway|smoke is coming under the door
			the roof caught fire|gas is leaking|12 Elm Street is on fire|fire downstairs|the garage is on fire now|a fire started in the basement
			it smells like gas in here|the stairs are burning|our building is on fire|thick smoke upstairs|La casa se está quemando|Huele a gas
			hay humo adentro|the propane tank is hissing|the attic is full of smoke|the bedroom is on fire`,
		false: `The fire is out|There is no fire|Is there a fire?|no smoke here|we do not smell gas|A tree is down|The power is out|The road is flooded
			Heron Market is on fire|Fire at Lincoln School|Gas leak at Pelican Bridge|the fire department has not come|we are out of gas for the generator
			please call the fire station|we are near the gas station|I see a fire truck|No hay fuego|the smoke has cleared|thank you firefighters
			we live behind the fire station|the gas is shut off`,
	} {
		for _, text := range strings.FieldsFunc(later, func(r rune) bool { return r == '|' || r == '\n' || r == '\t' }) {
			rows := newBoard(newBench(t)).saveEach(texts("We are trapped at 12 Elm Street"), texts(text))
			has := false
			for _, row := range rows {
				row.Weigh(row.Received)
				has = has || slices.Contains(row.Reasons, "fire, smoke or gas")
			}
			if has != want {
				t.Errorf("after %q the rows are %s, and have a fire: %t", text, summary(rows), has)
			}
		}
	}
}

func TestAFireAtAnotherHouseCountsForTheCallersOnlyIfItMayReachThem(t *testing.T) {
	for later, want := range map[string]bool{
		"There is a fire at 900 Harbor Road": false, "My sister's house at 900 Harbor Road is on fire": false, "Gas leak at 900 Harbor Road": false,
		"77 Birch Lane is burning": false, "Hay un incendio en 900 Harbor Road": false,
		"The house is on fire": true, "There is a fire at 12 Elm St": true, "We have smoke from 900 Harbor Road": true,
		"Our house is on fire, sorry it is 21 Elm Street": true, "We can smell the gas from 3 Oak Avenue": true,
	} {
		rows := newBoard(newBench(t)).saveEach(texts("We are trapped at 12 Elm Street"), texts(later))
		var hers, some bool
		for _, row := range rows {
			row.Weigh(row.Received)
			has := slices.Contains(row.Reasons, "fire, smoke or gas")
			hers, some = hers || has && row.Text == "We are trapped at 12 Elm Street", some || has
		}
		if hers != want || !some {
			t.Errorf("after %q the rows are %s. Hers has a fire: %t, and any: %t", later, summary(rows), hers, some)
		}
	}
}
