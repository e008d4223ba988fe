package alarm

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"crest/internal/cloudlet/store"
	"crest/internal/hub/calls"
	"crest/internal/model/call"
	"crest/internal/model/geo"
	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
	"crest/internal/step/tally"
)

// The household's call comes amid the crowd's, where folding would leave only a count of it.
func TestACrowdDoesNotSwallowTheHouseNextDoor(t *testing.T) {
	withContact := at("household", "people are trapped inside", 60)
	withContact.Contact = "555-0100"
	ticked := at("household", "people are trapped inside", 0)
	ticked.Danger = true
	for _, household := range []report.Report{
		at("household", "grandma stuck in the attic, the flood water is rising", 60),
		at("household", "my father is not breathing", 60),
		withContact, ticked,
		at("household", "we are trapped upstairs", 60),
		at("household", "my father is not breathing", 0),
		at("household", "I am trapped in the basement", 0),
		at("household", "people are trapped in apartment 4B", 0),
		at("household", "people are trapped inside, call 504 555 0101", 0),
	} {
		b := newBench(t, catalog.Event{ID: 7, Kind: "rescue", LogScore: 12, Shape: []catalog.Disc{{Centre: geo.FromDegrees(29.30007, -89.90003), RadiusM: 300}}})
		var reports []report.Report
		for n := range 70 {
			if reports = append(reports, at(fmt.Sprint("onlooker-", n), "people are trapped inside", float64(n%35))); n == 30 {
				reports = append(reports, household)
			}
		}
		b.save(reports...)
		var own []string
		for _, c := range b.drain() {
			if !c.Crowd {
				own = append(own, c.Text)
			}
		}
		if len(own) != 1 || own[0] != household.Text {
			t.Errorf("the calls apart from the crowd's are %q, want %q", own, household.Text)
		}
	}
}

var namedSchool = catalog.Event{
	ID: 7, Kind: "rescue", LogScore: 12, Names: []catalog.Name{{Key: "pelican school"}}, Shape: []catalog.Disc{{Centre: geo.FromDegrees(29.30007, -89.90003), RadiusM: 300}},
}

func TestOnlyAWitnessWhoNamesTheSceneJoinsItsCrowdFromAfar(t *testing.T) {
	r := newBench(t, namedSchool).alarm.reader()
	for text, joins := range map[string]bool{
		"People are trapped at Pelican School":                       true,
		"Urgent: Pelican School, people trapped inside":              true,
		"Children trapped in the Pelican School":                     true,
		"People are trapped behind Pelican School":                   false,
		"People are trapped west of Pelican School":                  false,
		"Pelican School: people trapped in the house next door":      false,
		"My children are trapped at Pelican School":                  false,
		"A woman is trapped at Pelican School":                       false,
		"Trapped at Pelican School":                                  false,
		"We are trapped at Pelican School":                           false,
		"People are trapped at Pelican School, room 12":              false,
		"People are trapped at Pelican School, call 504 555 0101":    false,
		"People are trapped at Pelican School and at 12 Pine Street": false,
	} {
		if c := r.call(r.read(store.Saved{Report: at("a", text, 130)}), call.Danger); c.Crowd != joins {
			t.Errorf("%q travels as %+v", text, c)
		}
	}
}

func TestAPleaThatSaysMoreThanAnyWitnessCouldKeepsItsRowAtTheScene(t *testing.T) {
	r := newBench(t, namedSchool).alarm.reader()
	for _, text := range []string{
		"Grandma is trapped at Pelican School", "Wife and kids trapped in Pelican School", "The Nguyen family is trapped at Pelican School",
		"People trapped in a van two blocks from Pelican School", "People who fled Pelican School are trapped in the laundromat",
		"Two people trapped on the 7th floor of Pelican School", "Personas atrapadas en la casa frente a Pelican School",
		"Nou bloke anba dekonm nan Pelican School", "trapped, send help", "badly hurt, need an ambulance",
		"2 people trapped in building 7", "30 people trapped in building 7 at Pelican School",
	} {
		if r.call(r.read(store.Saved{Report: at("a", text, 0)}), call.Danger).Crowd {
			t.Errorf("%q is taken for a witness's", text)
		}
	}
}

func TestACallersUnrelatedReportIsNoNewCall(t *testing.T) {
	const tree = "A tree is down across the road"
	for name, c := range map[string]struct {
		plea, word report.Report
		rows       int
	}{
		"another hazard":          {at("a", trapped, 0), at("a", tree, 900), 1},
		"the call has no place":   {says("a", trapped, ""), at("a", tree, 900), 2},
		"it has an address":       {at("a", trapped, 0), at("a", tree+" at 14 Elm Street", 900), 2},
		"it speaks of its sender": {at("a", trapped, 0), at("a", tree+" in front of us", 900), 2},
		"the call's own trouble":  {at("a", trapped, 0), at("a", "The street is flooded", 900), 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if rows := newBoard(newBench(t)).saveEach(c.plea, c.word); len(rows) != c.rows || rows[0].LatestText != c.word.Text {
				t.Error("the rows are", summary(rows))
			}
		})
	}
}

func TestATextThatCannotBeReadIsListedApart(t *testing.T) {
	const plea = "utknęliśmy na strychu a woda bardzo szybko się podnosi"
	d := newBoard(newBench(t))
	if rows := d.saveEach(says("a", plea, ""), says("b", plea, "555 0101"), says("c", "The power is out", "")); len(rows) != 1 || rows[0].Reporter != "b" {
		t.Error("the calls are", summary(rows))
	}
	unread, _, err := d.hub.Page(calls.Query{States: []call.State{call.Open}, Kind: call.UnreadKind, Limit: 9})
	if counts, _ := d.hub.Counts(); err != nil || len(unread) != 1 || unread[0].Text != plea || counts.Unread != 1 {
		t.Fatalf("%+v count %+v (%v)", counts, unread, err)
	}
	hasBoth := func(row calls.Row) bool { return row.Calls == 1 && len(row.History) == 2 }
	if rows := d.saveEach(ticks("a", "", "")); !slices.ContainsFunc(rows, hasBoth) {
		t.Error("once its sender has called, the rows are", summary(rows))
	}
}

// witnesses returns calls about the school in many wordings.
func witnesses(count int) (reports []report.Report) {
	dice := rand.New(rand.NewPCG(7, 8))
	pick := func(parts ...string) string { return parts[dice.IntN(len(parts))] }
	for range count {
		text := pick("", "Urgent: ", "OMG, ", "Update: ") + pick("people are trapped", "many people trapped", "students are trapped", "people stuck and screaming") +
			pick(" at Pelican School", " inside Pelican School") + pick("", ", send help", ", nobody has come", ". 911 is busy", ", so much dust") + pick("", "!", "!!", "...")
		r := at(strconv.FormatUint(dice.Uint64()>>8, 36), text, float64(dice.IntN(150)))
		r.ID = fmt.Sprint(dice.Uint64())
		reports = append(reports, r)
	}
	return reports
}

func TestACrowdIsOneRowWithExactCountsAndItsGravestWords(t *testing.T) {
	const crowd, gravest = 600, "People are trapped at Pelican School, several are not breathing"
	d, reports := newBoard(newBench(t, namedSchool)), witnesses(crowd)
	reports[400].Text = gravest
	d.save(reports...)
	for range 3 { // these batches are lost
		d.next()
		d.restart()
		d.commit(d.next())
		if d.cursor.Marks[0].Seq == crowd {
			break
		}
	}
	rows := d.settle()
	hasGravest := slices.ContainsFunc(rows[0].History, func(p calls.Past) bool { return p.Text == gravest })
	if row := rows[0]; len(rows) != 1 || row.Reporters != crowd || row.Calls != crowd || !hasGravest || row.History[0].Seq != crowd || row.Version > crowd/10 {
		t.Errorf("the first of %d rows has %d reporters, %d calls and %d messages, the newest %d", len(rows), row.Reporters, row.Calls, row.Version, row.History[0].Seq)
	}
}

// Each cloudlet that has a copy folds the crowd in its own way, and so does each link whose cursor lacks what was sent ahead of it.
func TestAWitnessCountsOnceHoweverTheCrowdTravels(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			const crowd = 300
			dice, home, reports := rand.New(rand.NewPCG(seed, 2)), newBoard(newBench(t, namedSchool)), witnesses(crowd)
			for i := range reports {
				if dice.IntN(3) == 0 {
					reports[i].Reporter = ""
				}
			}
			home.save(reports...)
			carrier := &board{bench: newBenchAt(t, "p2", namedSchool), journal: home.journal, hub: home.hub}
			carrier.save(home.export(crowd)[dice.IntN(50):]...)
			for range 4 {
				d := []*board{home, carrier}[dice.IntN(2)]
				before := d.cursor
				d.commit(d.next())
				d.cursor = before
				d.restart()
			}
			carrier.settle()
			if rows := home.settle(); len(rows) != 1 || rows[0].Calls != crowd || rows[0].Reporters != crowd {
				t.Errorf("the first of %d rows has %d reporters and %d calls", len(rows), rows[0].Reporters, rows[0].Calls)
			}
		})
	}
}

// BenchmarkCrowd gives the bytes of frames for each of 2,000 witnesses at one cloudlet, who come 50 in a slot.
func BenchmarkCrowd(b *testing.B) {
	const crowd = 2000
	r := rules.Default()
	reader := reader{tally.NewReader(r), "p1", must(tally.NewScheme(r, &catalog.Catalog{Events: []catalog.Event{namedSchool}, LastID: 9}, nil)), nil}
	a, q, log, now := &Alarm{}, newQueue("", 5*time.Minute), &inMemory{}, time.Now()
	a.reports = log
	var codec call.Codec
	var bytes, messages int
	for n, witness := range witnesses(crowd) {
		now = now.Add(longestSlot / 50)
		witness.Origin = report.Origin{ID: report.OriginID{Producer: "p1", Boot: 1, Counter: uint64(n + 1)}, Earliest: now, Latest: now}
		log.saved = append(log.saved, store.Saved{Seq: uint64(n + 1), Report: witness, Received: now})
		got := reader.read(log.saved[n])
		if q.add(new(reader.call(got, call.Danger)), newVoice, 0, now); n%50 < 49 {
			continue
		}
		var batch call.Batch
		for range 2 { // a fold waits for its line to empty
			for it, _ := q.take(lastTurn); it != nil; it, _ = q.take(lastTurn) {
				c, _, err := a.callOf(reader, it)
				batch.Calls = append(batch.Calls, must(c, err))
			}
			q.ripen(now.Add(time.Duration((n+1)/crowd) * time.Hour))
		}
		if len(batch.Calls) > 0 {
			bytes, messages = bytes+len(codec.Encode(&call.Frame{Batch: &batch})), messages+len(batch.Calls)
		}
	}
	b.ReportMetric(float64(bytes)/crowd, "B/witness")
	b.ReportMetric(float64(messages), "messages")
}

func TestStrangersShareARowForTheSameWordsOnlyIfThoseAreAWitnesss(t *testing.T) {
	for text, rows := range map[string]int{"We are trapped in Cypress Towers": 3, "My grandma is trapped in Cypress Towers": 3, "People trapped in Cypress Towers": 1} {
		d := newBoard(newBench(t))
		for n := range 3 {
			d.save(pinned(says(fmt.Sprint("phone-", n), text, ""), 0, 10))
		}
		if got := d.settle(); len(got) != rows {
			t.Errorf("%q makes the rows %s", text, whereabouts(got))
		}
	}
}
