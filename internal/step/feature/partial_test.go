package feature

import "testing"

func TestGoodNewsOfAPartOrOfLaterEndsNothing(t *testing.T) {
	if standing, over := endedShares(t, taughtPairs+"partial-news.txt"); standing > 0 || over < 0.8 {
		t.Errorf("%.3f of standing troubles are ended, and %.3f of all-clears are heard; want none and at least 0.8", standing, over)
	}
}

func TestATroubleBesideGoodNewsOfAnotherPlaceCounts(t *testing.T) {
	checkReadings(t, townRules(), map[string]string{
		"Heron Market is fine. Fire at Egret School":  "happening fire",
		"Fire at Egret School. Heron Market is fine":  "happening fire",
		"The bridge is fine. Flooding at Tern Church": "happening flood",
		"Fire at Egret School. It is out now":         "-happening",
		"Fire at Egret School. False alarm":           "-happening",
	})
}

func TestTheWordsOfAnAllClearAreNoPlace(t *testing.T) {
	e := NewExtractor(townRules())
	for _, text := range []string{"false alarm", "False Alarm", "FALSE ALARM", "Falsa alarma", "It was a false alarm", "Sorry, false alarm!", "Fue una falsa alarma, gracias", "All Clear"} {
		if f := e.Extract(say(text), nil); f.Stance != Disputing || len(f.Phrases) > 0 {
			t.Errorf("%q is %v, with %d names", text, f.Stance, len(f.Phrases))
		}
	}
	for _, text := range []string{"False alarm at Tern Church", "Clear Creek is fine", "false alarm, Egret School"} {
		if f := e.Extract(say(text), nil); len(f.Phrases) != 1 {
			t.Errorf("%q has %d names", text, len(f.Phrases))
		}
	}
}
