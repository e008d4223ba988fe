package calls

import (
	"slices"
	"time"

	"crest/internal/base/wire"
	"crest/internal/model/call"
)

// After an upgrade the cloudlets send their last hours again, as they read them now. Format 4 has
// some of that, perhaps read otherwise, and of some calls it has only a count. The rest is new.

// judgeAgain marks a row, takes its mark off or opens it, by what a message of format 4 is now read to say.
func (s sorter) judgeAgain(old *filed, producer string, c *call.Call) {
	sc := old.scene
	if c.Origin != 0 { // format 4 had none
		s.nameAt(originName(c), sc, old.n)
	}
	if c.Says == call.Danger {
		if unseenPlea := old.Says != call.Danger && sc.State != call.Open && sc.Decision < old.n; unseenPlea {
			s.change(sc, func() { s.alarm(sc) })
		}
		if old.Says == call.Danger {
			return
		}
	}
	if !sc.shared() {
		s.change(sc, func() { s.hear(sc, sc.Sender, c, s.endsOldRow(old, producer, c)) })
	}
}

func (x index) endsOldRow(old *filed, producer string, c *call.Call) bool {
	sc := old.scene
	calledSince := func(h *household) bool { return h.scene.number != sc.number && h.Received.After(c.Received) }
	if c.Says == call.Danger || c.Says == call.FollowUp {
		return false
	}
	if corrected := x.correctedBy(c); c.Corrects != 0 || c.Says != call.AllClear {
		return corrected != nil && x.isVersionOfCall(corrected) && sc.Standing == 0
	}
	if sc.Contact == old.n || sc.Named == old.n { // format 4 gave the row what it brought, so it may be a stranger's
		return false
	}
	h := x.household(sc)
	return !judgedInPart(sc, producer, c) && !mayBeAStrangers(h, c) && (!h.differs(c) || hasLeft(h, c)) && !slices.ContainsFunc(x.households(c), calledSince)
}

// noteFold keeps a call of format 4 that stood for earlier ones.
func (x index) noteFold(producer string, c *call.Call) {
	var w wire.Writer
	c.Write(&w)
	x.put(key(foldsTable, hashOf(producer), c.Seq), w)
}

// wasFolded reports whether format 4 may have counted a call with a later one of its sender or its scene.
func (x index) wasFolded(producer string, c *call.Call) bool {
	const longestFold, widestCrowdM = time.Hour, 1000
	if c.Says != call.Danger || c.Seq == 0 || c.Seq > x.cursor(producer).Reread.Seq {
		return false
	}
	onlooker := !c.Ticked && c.Contact == "" && c.Corrects == 0
	for folds := range x.scan(key(foldsTable, hashOf(producer)), key(foldsTable, hashOf(producer), c.Seq+1), false) {
		fold, reachM := call.Read(wire.NewReader(folds.Value())), int64(call.SceneM)
		if wait := fold.Received.Sub(c.Received); wait < 0 || wait > longestFold {
			break
		}
		if fold.Crowd {
			reachM = widestCrowdM
		}
		near := c.PrecisionM > 0 && fold.PrecisionM > 0 && c.At.Distance(fold.At) <= reachM
		sameScene := near || c.Event != 0 && c.Event == fold.Event || c.Place != "" && c.Place == fold.Place
		if c.Sender() != "" && c.Reporter == fold.Reporter || onlooker && sameScene && !bothDiffer(c.House, fold.House) {
			return true
		}
	}
	return false
}
