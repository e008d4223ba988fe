package calls

import (
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"crest/internal/model/call"
	"crest/internal/model/scene"
)

// textsOf returns those of a row's messages, as far as a reply has them.
func textsOf(row Row) []string {
	texts := []string{row.Text}
	for _, past := range row.History {
		if past.Message != nil {
			texts = append(texts, past.Text)
		}
	}
	return texts
}

// Two households write on, while a commander, a crew and a program act on lists that they have read at any time before.
// Each list has little history. The model knows only which texts were in the lists that the commander decided on.
func TestNothingIsSettledThatNoCommanderWasShown(t *testing.T) {
	dir, all := t.TempDir(), []call.State{call.Open, call.Acknowledged, call.Closed}
	rapid.Check(t, func(t *rapid.T) {
		d, maker := openSceneDesk(check(os.MkdirTemp(dir, ""))), &desk{}
		defer d.Close()
		var read []Row
		shown, now := map[string]bool{}, noon
		write := func(who string, says call.Word) {
			c := maker.from(who, 0, func(c *call.Call) {
				c.Says, c.Text, c.House, c.Place, c.Received = says, fmt.Sprint("text ", c.Seq), who, who, now
			})
			check(d.journal.AddCalls(entryOf(scene.Message{Producer: "p1", Call: c})))
		}
		write("#1 elm", call.Danger)
		write("#2 elm", call.Danger)
		for range rapid.IntRange(5, 30).Draw(t, "steps") {
			now = now.Add(time.Second)
			for range rapid.SampledFrom([]int{0, 0, 0, 1, 4}).Draw(t, "messages") {
				write(rapid.SampledFrom([]string{"#1 elm", "#2 elm"}).Draw(t, "household"), call.FollowUp)
			}
			rows, _, _ := d.Page(Query{States: all, Limit: 9, History: 2})
			read = append(read, rows...)
			seen := read[len(read)-1-rapid.IntRange(0, min(len(read)-1, 5)).Draw(t, "age of the list")]
			decision, rules := call.Decision{By: "ops"}, SceneRules{}
			act := rapid.SampledFrom([]string{"assign", "open", "note", "closed", "ticket", "rescued", "arrived", "nobody-found"}).Draw(t, "act")
			switch act {
			case "assign":
				decision.Owner = new("Boat 3")
			case "open", "closed":
				decision.State = call.State(act)
			case "note":
				decision.Note = "on it"
			case "ticket":
				must(d.Decide(t.Context(), call.Decision{ID: seen.ID, By: "program", Ticket: new("T-1")}, now))
			default:
				decision, rules.Crew = decision.Reporting(call.Report(act)), "Boat 3"
			}
			if act != "ticket" {
				_, err := d.RuleOnScene(t.Context(), decision, []call.Sight{{ID: seen.ID, Seen: seen.Version}}, rules, now)
				if _, isSecond := errors.AsType[*SecondTeamError](err); err != nil && !isSecond && !errors.Is(err, ErrMissed) && !errors.Is(err, ErrNotCrews) {
					t.Fatal(err)
				} else if err == nil && check(d.Row(seen.ID, math.MaxInt, 0)).Updated.After(seen.Updated) {
					t.Fatalf("%s has passed over a message of %s", act, seen.ID)
				}
				for _, text := range textsOf(seen) {
					shown[text] = shown[text] || err == nil && rules.Crew == ""
				}
			}
			rows, _, _ = d.Page(Query{States: all, Limit: 9, History: math.MaxInt})
			for _, row := range rows {
				there, err := d.Scene(row.ID)
				isPointedOut := err == nil && there.Anchor().Unread
				if slices.ContainsFunc(textsOf(row), func(text string) bool { return !shown[text] }) && !isPointedOut {
					t.Fatalf("after %s, %s is %s and counts as read, with %q; a commander has seen %v", act, row.ID, row.State, textsOf(row), shown)
				}
			}
		}
	})
}

func TestAStaleReopeningOfFormat8KeepsItsVerdict(t *testing.T) {
	for format, taken := range map[int]bool{format8: true, call.Format: false} {
		d := newDesk(t)
		x := newDraftIndex(d.db)
		for _, text := range []string{"we are trapped", "the roof is going"} {
			e := entryOf(scene.Message{Producer: "p1", Call: d.says("ana", call.Danger, text, "12 elm")})
			e.Format = format
			x.take(e)
		}
		stale := &call.Decision{ID: "C-p1-1", State: call.Open, Seen: 1, Owner: new("boat 3")}
		stale.Effect, _ = x.effectOf(stale, 1, noon.Add(time.Hour))
		if x.take(&call.Entry{Format: format, Decision: stale}); x.rows()[0].has(1) != taken {
			t.Errorf("in format %d, the row is %+v", format, x.rows()[0])
		}
	}
}
