package alarm

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"crest/internal/model/call"
	"crest/internal/model/report"
)

func texts(text string) report.Report {
	return report.Report{Reporter: "sms-1", Contact: "+15045550142", Relayed: true, Text: text}
}

func TestTheRowWithTheAddressHasAllThatMayBeAboutIt(t *testing.T) {
	const own, father, brother = "Help we are trapped", "My father is not breathing", "My brother is trapped on his roof"
	for want, said := range map[string][]string{
		"|37|2, 12 Elm Street|124|3":                {own, father, "12 Elm Street"},
		"12 Elm Street|37|3, |25|2":                 {own, brother, "We are at 12 Elm Street"},
		"12 Elm Street|124|3, |100|3":               {atElm, father, "The dog is with us"},
		"|100|2, 12 Elm Street|124|2":               {father, atElm},
		"12 Elm Street|37|1, 40 Oak Avenue|100|2":   {atElm, father, "He is at 40 Oak Avenue"},
		"40 Oak Avenue|25|2, 12 Elm Street|37|2":    {brother, own, "He is at 40 Oak Avenue", "We are at 12 Elm Street"},
		"Elm Street|124|2, |100|2":                  {"We are trapped on Elm Street", father},
		"12 Elm Street|37|1, 18 Cypress Lane|100|1": {atElm, father + " at 18 Cypress Lane"},
	} {
		for way, write := range map[string]func(string) report.Report{
			"SMS": texts,
			"API": func(text string) report.Report { return says("a", text, "") },
		} {
			if mayBeAStrangers := way == "API" && slices.Contains(said, "He is at 40 Oak Avenue"); mayBeAStrangers {
				continue
			}
			d := newBoard(newBench(t))
			for _, text := range said {
				d.save(write(text))
			}
			var got []string
			for _, row := range d.settle() {
				row.Weigh(row.Received)
				got = append(got, fmt.Sprintf("%s|%d|%d", row.Name, row.Urgency, len(row.History)))
			}
			if strings.Join(got, ", ") != want {
				t.Errorf("by %s, %q gives %q", way, said, got)
			}
		}
	}
}

func TestACorrectionReplacesOnlyWhatItStates(t *testing.T) {
	const plea = "40 residents are trapped at 12 Oak Street and a man is not breathing, the water is 5 feet deep"
	for correction, want := range map[string]string{
		"We are in the blue house":               "40 150",
		"Sorry, we are at 66 Elm Street":         "40 150",
		"Sorry, we are trapped at 66 Elm Street": "40 150",
		"My daughter is here too, please hurry":  "40 150",
		"Perdón, estamos atrapados en el 66":     "40 150",
		"One person is diabetic":                 "40 150",
		"Please call my daughter":                "40 150",
		"4 residents are trapped":                "4 150",
		"Only one of us can swim":                "40 150",
		"Sorry, 4 residents are trapped":         "4 150",
		"The water is 2 feet deep, we are stuck": "40 60",
	} {
		row := newBoard(newBench(t)).saveEach(says("a", plea, ""), correcting(1, says("a", correction, "")))[0]
		if row.Weigh(row.Received); fmt.Sprint(row.People, row.WaterCm) != want || row.Reasons[0] != "may be dying" {
			t.Errorf("%q leaves %q", correction, row.Reasons)
		}
	}
}

func TestALandmarkInALaterWordKeepsItFromNoRow(t *testing.T) {
	const word = "The gate code is 4412"
	rows := newBoard(newBench(t)).saveEach(texts(atElm), texts("My father is not breathing"), texts(word))
	if rows[0].LatestText != word || rows[1].Name != "" {
		t.Error("the rows are", summary(rows))
	}
}

func TestAWordAfterBothRowsWereClosedReopensTheOneWithTheAddress(t *testing.T) {
	for closed, want := range map[int]call.State{1: call.Closed, 2: call.Open} {
		d := newBoard(newBench(t))
		d.setClock(0)
		for _, row := range d.saveEach(texts(atElm), texts("My father is not breathing"))[:closed] {
			must(0, d.decide(row, call.Closed))
		}
		d.setClock(time.Minute)
		if rows := d.saveEach(texts("The dog is with us"), texts("Is anybody coming?")); rows[0].State != want {
			t.Errorf("with %d closed, the rows are %s", closed, summary(rows))
		}
	}
}

func TestAWordBetweenAClosingAndAReopeningShowsInThatRow(t *testing.T) {
	const word = "The dog is with us"
	d := newBoard(newBench(t))
	d.setClock(0)
	must(0, d.decide(d.saveEach(texts(atElm), texts("My father is not breathing"))[0], call.Closed))
	d.setClock(time.Minute)
	reopening := call.Decision{ID: d.saveEach(texts(word))[0].ID, State: call.Open, By: "ops"}
	if must(0, d.hub.Decide(t.Context(), reopening, time.Now().Add(2*time.Minute))); d.rows()[0].LatestText != word {
		t.Error("the rows are", summary(d.rows()))
	}
}

func TestASharedDevicesPleaShowsOnlyAtItsLastAddress(t *testing.T) {
	rows := newBoard(newBench(t)).saveEach(says("a", atElm, ""), says("a", "We are trapped at 40 Oak Avenue", ""), says("a", "My father is not breathing", ""))
	if got := summary(rows); got != "ope|12 Elm Street||1, ope|40 Oak Avenue||2, ope|||2" {
		t.Error("the rows are", got)
	}
}
