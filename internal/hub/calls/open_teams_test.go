package calls

import (
	"errors"
	"fmt"
	"testing"

	"crest/internal/base/knownbug"
	"crest/internal/model/call"
	"crest/internal/model/geo"
	"crest/internal/model/rules"
	"crest/internal/model/scene"
)

func withScenes(r *Register) {
	none := &rules.Rules{}
	r.KeepScenes(func() (*rules.Rules, func(string) *geo.Point) { return none, func(string) *geo.Point { return nil } })
}

// sendsTwoAtOnce has some messages come from one house. Two hubs each send a team to one of the last two, at the same moment.
func sendsTwoAtOnce(t *testing.T, messages int, change func(*call.Call)) error {
	first := newDesk(t)
	var all []call.Call
	for n := range messages {
		all = append(all, first.from(fmt.Sprint("phone-", n), 0, func(m *call.Call) { m.House = "12 elm" }, change))
	}
	first.deliver(all...)
	journal := &overtaken{Journal: first.book, by: func(*call.Decision) { check(first.rule(messages-1, call.Decision{Owner: new("Boat 3")})) }}
	second := check(Open(t.TempDir(), journal))
	followed := make(chan error)
	go func() { followed <- second.Follow(t.Context()) }()
	t.Cleanup(func() { must(<-followed); must(second.Close()) })
	withScenes(second)
	must(first.CatchUp(t.Context(), 20*Patience))
	must(second.CatchUp(t.Context(), 20*Patience))
	_, err := second.RuleOnCall(t.Context(), call.Decision{ID: fmt.Sprint("C-p1-", messages), Owner: new("Boat 5"), By: "ops"}, nil, noon)
	if errors.Is(err, ErrMissed) {
		return nil
	}
	must(err)
	return errors.New("both teams are confirmed")
}

func TestOfTwoTeamsAtOnceOneIsRefusedAtAnyPlace(t *testing.T) {
	plain := func(*call.Call) {}
	must(sendsTwoAtOnce(t, 2, plain))
	knownbug.Always(t, "two-teams-at-once", sendsTwoAtOnce(t, mostBeside+10, plain))
	knownbug.Always(t, "two-teams-at-once", sendsTwoAtOnce(t, 2, func(m *call.Call) { m.Says, m.Kind, m.PleaChance = call.FollowUp, call.DoubtfulKind, 5 }))
}

func TestASiteThatIsCutOffWarnsOfTheHubsTeam(t *testing.T) {
	sendsASecond := func(isCutOff bool) error {
		centre, shelter := newDesk(t), newDesk(t)
		shelter.Site = "p1"
		for _, d := range []*desk{centre, shelter} {
			withScenes(d.Register)
			d.deliver(d.says("ana", call.Danger, "help", "#12 elm"), d.says("ben", call.Danger, "help", "#12 elm"))
			d.rows()
		}
		if sent := centre.journalled(call.Decision{State: call.Acknowledged, Owner: new("Boat 3")}); !isCutOff {
			must(shelter.Adopt(t.Context(), []call.Decision{sent}))
			shelter.rows()
		}
		_, err := shelter.RuleOnCall(t.Context(), call.Decision{ID: "C-p1-2", Owner: new("Boat 5"), By: "staff"}, nil, noon)
		if _, isWarned := errors.AsType[*SecondTeamError](err); isWarned {
			return nil
		}
		must(err)
		return errors.New("a second team is sent without a warning")
	}
	must(sendsASecond(false))
	knownbug.Always(t, "two-teams-across-a-cut", sendsASecond(true))
}

func TestAPossiblePleaOfAnEarlierReleaseHasItsOwnRow(t *testing.T) {
	db := check(openStore(t.TempDir()))
	defer db.Close()
	isInside := func(format int) error {
		x, maker := newDraftIndex(db), &desk{}
		hers := maker.says("ana", call.FollowUp, "I feel dizzy", "")
		hers.Kind, hers.PleaChance = call.DoubtfulKind, 5
		for _, c := range []call.Call{hers, maker.says("ana", call.Danger, "My father is trapped", "#32 elm")} {
			e := entryOf(scene.Message{Producer: "p1", Call: c})
			e.Format = format
			x.take(e)
		}
		if len(x.rows()) != 2 {
			return errors.New("her possible plea is inside her father's call")
		}
		return nil
	}
	must(isInside(call.Format))
	knownbug.Always(t, "old-joined-row-stays", isInside(format8))
}

func TestUndoingAClosingWarnsOfTheTeamThatWasSentSince(t *testing.T) {
	hasTwoTeams := func(undoesFirst bool) error {
		d := newDesk(t)
		withScenes(d.Register)
		d.deliver(d.says("ana", call.Danger, "help", "#12 elm"), d.says("ben", call.Danger, "help", "#12 elm"))
		decide := func(id int, asked call.Decision) (Outcome, error) {
			row := d.read(id)
			asked.ID, asked.Seen, asked.By = row.ID, row.Version, "ops"
			return d.RuleOnCall(t.Context(), asked, nil, noon)
		}
		check(decide(1, call.Decision{State: call.Acknowledged, Owner: new("Boat 4")}))
		undo := check(decide(1, call.Decision{State: call.Closed})).Undo
		first, second := 2, 1
		if undoesFirst {
			first, second = 1, 2
		}
		asked := map[int]call.Decision{1: {Undo: undo}, 2: {State: call.Acknowledged, Owner: new("Boat 5")}}
		check(decide(first, asked[first]))
		_, err := decide(second, asked[second])
		if _, isWarned := errors.AsType[*SecondTeamError](err); isWarned {
			return nil
		}
		must(err)
		return fmt.Errorf("the house has the teams %q without a warning", check(d.Scenes(SceneQuery{Now: noon, Limit: 9})).Scenes[0].Teams)
	}
	must(hasTwoTeams(true))
	knownbug.Always(t, "undo-sends-a-second-team", hasTwoTeams(false))
}
