package calls

import (
	"cmp"
	"fmt"
	"strconv"

	"crest/internal/hub/access"
	"crest/internal/model/call"
	"crest/internal/step/feature"
)

const (
	// One sender's calls are of one scene up to movedM apart, and those that give one address up to houseM.
	movedM = 150
	houseM = 1000
	// A scene that severalSenders have called about is no single household's.
	severalSenders = 3
)

// format4 sorts the entries that a hub of that format committed, by its rules. Their decisions name
// its rows and versions: under any other rules they would close calls that nobody closed. Never change them.
type format4 struct{ sorter }

func houseName(name string) uint64 { return hashOf("house", name) }

// receiptName stands for a call of format 4. One without an ID has another key if it is sent again.
func receiptName(producer string, c *call.Call) uint64 {
	return hashOf("receipt", producer, fmt.Sprint(c.Seq, c.Received.UnixMilli()), c.Reporter, c.Text, c.Contact)
}

// decidedSince reports whether a later word was written before a decision of format 4, which sent few such words, and does not help to find its sender.
// It is then no news: an upgrade sends it, and must not undo that decision.
func (s sorter) decidedSince(sc *scene, c *call.Call) bool {
	if c.Says == call.Danger || sc.OldDecision == 0 || sc.OldDecision != sc.Decision || sc.State == call.Open || c.Received.IsZero() {
		return false
	}
	helps := c.Says == call.FollowUp && !c.Aside && s.household(sc).lacks(c)
	return !helps && c.Received.Before(s.past(sc, sc.OldDecision).Decision.At)
}

// change is sorter.change, and keeps the scene's cell.
func (s format4) change(sc *scene, do func()) {
	if sc.findable() {
		s.mark(sc, false)
	}
	s.sorter.change(sc, do)
	if sc.findable() {
		s.mark(sc, true)
	}
}

func (s format4) takeCall(producer string, c *call.Call) {
	if s.named(c.Key) != nil {
		return // sent again
	}
	if c.More > 0 {
		s.noteFold(producer, c)
	}
	named := s.find(c.Corrects)
	corrected := s.newestVersion(named)
	replacesCall := corrected != nil && s.replace(corrected)
	// A reporter is another sender at each cloudlet.
	sender := hashOf("sender", producer, strconv.FormatUint(senderOf(c), 10))
	sc := s.sceneOf(producer, sender, c)
	if sc == nil && c.Says != call.Danger {
		return
	}
	if sc == nil {
		sc = s.found(producer, c)
		sc.FirstKey = c.Key
	}
	s.change(sc, func() {
		s.file(sc, producer, c)
		s.name(receiptName(producer, c), sc)
		if corrected != nil {
			s.noteSuccessor(named, corrected, c.Key)
		}
		if c.Contact != "" {
			sc.Contact = sc.History
		}
		if c.Says == call.FollowUp {
			if replacesCall && corrected.scene.number == sc.number {
				s.carry(sc, c)
			}
			s.addFollowUp(sc, c)
			return
		}
		s.hear(sc, senderOf(c), c, c.Says == call.TakenBack) // its all-clears were guesses, and wait for judgeAgain
		voice := hashOf("voice", fmt.Sprint(sender, sc.number))
		newcomer := s.named(voice) == nil
		if newcomer {
			sc.Reporters++
			s.name(voice, sc)
		}
		if c.Says == call.Danger {
			sc.Reporters += c.Others
			s.addDanger(sc, c, newcomer)
			s.name(sender, sc)
			s.noteCaller(sc, producer, c)
		}
	})
}

// apart reports whether a call has another address than a scene, or a pin further from it than so many metres.
func (sc *scene) apart(c *call.Call, metres int64) bool {
	other := sc.House != "" && c.House != "" && (&feature.Phrase{Names: []string{sc.House}}).OtherHouse(c.House)
	return other || c.Exact() && sc.Spot.Pins > 0 && sc.Spot.at().Distance(c.At) > metres
}

// sceneOf returns the scene that a call belongs to, or nil.
func (s format4) sceneOf(producer string, sender uint64, c *call.Call) *scene {
	if sc := s.named(c.Corrects); sc != nil && (c.Says != call.Danger || sc.Reporters == 1 || !sc.apart(c, movedM)) {
		return sc
	}
	if c.Says != call.Danger {
		return s.named(sender)
	}
	if c.Crowd {
		if sc := s.named(eventName(c.Event)); sc != nil {
			return sc
		}
	} else if sc := s.named(sender); sc != nil && !sc.Crowd && !sc.apart(c, movedM) {
		return sc // but one who has told of a crowd's scene may call next for their own household
	}
	if c.House != "" {
		if sc := s.named(houseName(c.House)); sc != nil && sc.State != call.Closed && !sc.apart(c, houseM) &&
			(c.Exact() && sc.Spot.Pins > 0 || sc.Producer == producer) {
			return sc
		}
	}
	switch {
	case c.Name != "" && c.Within(namedM):
		return s.nearest(c, namedM)
	case c.Sharp():
		return s.nearest(c, call.SceneM)
	}
	return nil
}

// holds reports whether a stranger's call is about a scene nearby.
func (x index) holds(sc *scene, c *call.Call) bool {
	sameName := nameOf(c) == sc.Spot.Name
	switch {
	// No household is put with a crowd, or with a flood, where nobody would look for it.
	case sc.Flood && !c.Flood, sc.Crowd && !c.Crowd && (c.House != "" || c.Event != 0 || !sameName):
		return false
	case sameName && c.Name != "" && c.Sharp() && sc.Spot.Sharp:
		return !sc.apart(c, call.SceneM)
	case sameName && c.Name != "":
		return !sc.apart(c, namedM)
	case !c.Sharp() || !sc.Spot.Sharp:
		return false
	case sc.Reporters >= severalSenders:
		return !sc.apart(c, min(call.SpotM+int64(c.PrecisionM), call.SceneM))
	}
	return !sc.apart(c, call.SpotM) && (c.Contact == "" || sc.Contact == 0 || x.past(sc, sc.Contact).Contact == c.Contact)
}

func (s format4) addDanger(sc *scene, c *call.Call, newcomer bool) {
	s.countCall(sc, c)
	if c.Corrects == sc.FirstKey {
		sc.First, sc.FirstKey = sc.History, c.Key
	}
	moved, was := c.Corrects != 0 && sc.Reporters == 1 && (c.PrecisionM > 0 || c.House != ""), sc.Spot.at()
	if moved || c.Crowd && !sc.Crowd && c.Exact() {
		sc.Spot, sc.House, sc.Placed, sc.Named = spot{}, "", sc.History, sc.History
	}
	found := s.locate(sc, c)
	if c.Crowd {
		sc.Crowd, sc.Event = true, c.Event
		s.name(eventName(c.Event), sc)
	} else if !sc.Crowd {
		sc.Event = cmp.Or(c.Event, sc.Event)
	}
	sc.Flood = sc.Flood && c.Flood
	// An acknowledged scene opens again for someone new, but not for one more of a crowd.
	alarming := newcomer && !c.Flood && (!c.Crowd || c.Ticked || c.Contact != "") ||
		moved && c.Exact() && was.Distance(c.At) > movedM || found && !moved && !sc.Crowd
	if sc.State == "" || sc.State == call.Closed || alarming {
		s.alarm(sc)
	}
}

// addFollowUp opens a scene again for a message that helps to find it.
func (s format4) addFollowUp(sc *scene, c *call.Call) {
	if found := !sc.Crowd && !sc.apart(c, movedM) && s.locate(sc, c); !c.Flood && (found || c.Contact != "" || c.House != "" && c.House != sc.House) {
		s.alarm(sc)
	}
}

// locate takes what the newest message says of a scene's place, and reports whether that is its first address or good pin.
func (s format4) locate(sc *scene, c *call.Call) (found bool) {
	if sc.Spot.Pins == 0 && c.PrecisionM > 0 && (c.Within(namedM) || s.past(sc, sc.Placed).Location == nil) {
		sc.Placed, found = sc.History, c.Exact()
	}
	if sc.House == "" && c.Place != "" && (c.House != "" || s.past(sc, sc.Named).Name == "") {
		sc.Named, found = sc.History, found || c.House != ""
	}
	if sc.Placed == sc.History {
		sc.Shown, sc.Unplaced = c.At, c.PrecisionM == 0
	}
	sc.Spot.add(c)
	if sc.House = cmp.Or(sc.House, c.House); c.House != "" {
		s.name(houseName(c.House), sc)
	}
	return found
}

func (s format4) decide(d *call.Decision, act access.Act) {
	sc := s.named(idName(d.ID))
	if sc == nil || d.Seen != 0 && d.Seen < sc.Alarmed {
		return
	}
	set := func(sc *scene) {
		if sc.State != d.State {
			s.change(sc, func() {
				s.set(sc, &Decision{d.State, act})
				sc.OldDecision = sc.Decision
			})
		}
	}
	set(sc)
	if !d.Sender || sc.Reporters != 1 {
		return
	}
	for other := range s.scenesOf(sc.Sender) {
		if other.Reporters == 1 && other.Producer == sc.Producer && other.number != sc.number {
			set(other)
		}
	}
}
