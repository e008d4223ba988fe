package feature

import (
	"reflect"
	"testing"

	"pgregory.net/rapid"

	"crest/internal/model/geo"
	"crest/internal/model/report"
	"crest/internal/model/rules"
)

func TestASharedReadingIsThatOfItsReportAndSite(t *testing.T) {
	defer func(room int) { handoverRoom = room }(handoverRoom)
	handoverRoom = 3
	e, far := NewExtractor(rules.Default()), geo.FromDegrees(39.3, -89.99)
	texts := []string{"Fire at the mill", "we are trapped", "the fire is out", "no power", "hello"}
	fleets := []map[string]geo.Point{nil, {"p": shelter}}
	rapid.Check(t, func(t *rapid.T) {
		for range 30 {
			n, fleet := rapid.IntRange(0, len(texts)-1).Draw(t, "report"), rapid.IntRange(0, 1).Draw(t, "fleet")
			rep := pinned(say(texts[n]), pelicanBridge, 10)
			rep.Origin.ID = report.OriginID{Producer: "p", Boot: 1, Counter: uint64(n + 1)}
			if rapid.Bool().Draw(t, "replaced") {
				rep = rep.AsWithdrawal()
			}
			where := Where{rapid.SampledFrom([]*geo.Point{nil, &shelter, &far}).Draw(t, "site"), fleets[fleet]}
			if rapid.Bool().Draw(t, "has a receipt") {
				if got, doubt := e.PeekSaved(rep, where, uint64(fleet)); !reflect.DeepEqual(got, e.ExtractAt(rep, where)) || doubt != e.Doubt(rep, where) {
					t.Fatalf("its receipt got %+v, and the doubt %v", got, doubt)
				}
			}
			if got, want := e.ExtractSaved(rep, where, uint64(fleet)), e.ExtractAt(rep, where); !reflect.DeepEqual(got, want) {
				t.Fatalf("got %+v, want %+v", got, want)
			}
			if waiting := len(e.handover.newer) + len(e.handover.older); waiting > 2*handoverRoom {
				t.Fatalf("%d readings wait", waiting)
			}
		}
	})
}

func TestAReceiptACallAndAVoteShareOneReading(t *testing.T) {
	defer func(room int) { handoverRoom = room }(handoverRoom)
	handoverRoom = 3
	e, rep := NewExtractor(rules.Default()), say("Fire at Pelican Bridge")
	rep.Origin.ID = report.OriginID{Producer: "p", Boot: 1, Counter: 1}
	receipt := func() Features { f, _ := e.PeekSaved(rep, Where{}, 0); return f }
	taker := func() Features { return e.ExtractSaved(rep, Where{}, 0) }
	for _, order := range [][]func() Features{{receipt, taker, taker}, {taker, receipt, taker}} {
		first := order[0]()
		for i, next := range order[1:] {
			if &next().Phrases[0] != &first.Phrases[0] {
				t.Errorf("reader %d read the report again", i+2)
			}
		}
		if waiting := len(e.handover.newer) + len(e.handover.older); waiting > 0 {
			t.Errorf("%d readings still wait", waiting)
		}
	}
}
