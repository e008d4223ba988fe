package calls

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"crest/internal/base/knownbug"
	"crest/internal/model/call"
	"crest/internal/model/plight"
	"crest/internal/model/report"
)

func writtenAt(cloudlet string, seq uint64, minute time.Duration, says call.Word, house string) call.Call {
	c := call.Call{Seq: seq, Origin: report.OriginID{Producer: cloudlet, Boot: 1, Counter: seq}, Received: noon.Add(minute * time.Minute), Reporter: "ana", Text: "words", Says: says}
	c.Key, c.House, c.Place = call.KeyOf(c.Origin), house, house
	return c
}

// A cloudlet that was away keeps the pleas of a drill only for the senders that the hubs name as real.
func TestARealCallerWhoseCallIsClosedIsStillNamedAfterASecondDrill(t *testing.T) {
	db := check(openStore(t.TempDir()))
	defer db.Close()
	first, plea := newDraftIndex(db), writtenAt("p1", 1, 1, call.Danger, "#12 elm")
	plea.Plight.Signs, plea.DeniesDrill = plight.NoDrill, true
	first.take(deliveryOf(plea, time.Time{}))
	first.close(first.rows()[0])
	forgetsHer := func(x *draftIndex) error {
		if !slices.Contains(x.unfinished(Choice{IsReal: hasRealSign}).RealCallers, call.SenderKey("ana")) {
			return errors.New("she is not among the real callers")
		}
		return nil
	}
	must(forgetsHer(first))
	second, _ := first.switched(db, Choice{IsReal: hasRealSign, ForADrill: true})
	knownbug.Always(t, "second-drill-forgets-a-real-caller", forgetsHer(second))
}

// Her cloudlet sends her closed plea again for the sake of her word, which belongs to her open call elsewhere.
func TestAWordForAnOpenCallReopensNoClosedOneAfterASwitch(t *testing.T) {
	db := check(openStore(t.TempDir()))
	defer db.Close()
	ended, switched := newDraftIndex(db), noon.Add(time.Hour)
	closed, word := writtenAt("p2", 1, 1, call.Danger, "#20 ash"), writtenAt("p2", 2, 20, call.FollowUp, "")
	ended.take(deliveryOf(closed, time.Time{}))
	ended.close(ended.rows()[0])
	ended.take(deliveryOf(writtenAt("p1", 1, 10, call.Danger, "#60 oak"), time.Time{}))
	reopens := func(x *draftIndex, restored time.Time) error {
		x.take(deliveryOf(closed, restored))
		if x.take(deliveryOf(word, restored)); !slices.Equal(openHouses(x), []string{"#60 oak"}) {
			return fmt.Errorf("%q are open", openHouses(x))
		}
		return nil
	}
	next := ended.switchedAt(db, switched)
	must(reopens(ended, time.Time{}))
	knownbug.Always(t, "word-reopens-another-closed-call", reopens(next, switched))
}
