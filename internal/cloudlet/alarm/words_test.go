package alarm

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"crest/internal/hub/calls"
	"crest/internal/model/call"
	"crest/internal/model/geo"
	"crest/internal/model/ranking"
	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
	"crest/internal/step/tally"
)

func says(reporter, text, contact string) report.Report {
	return report.Report{Reporter: reporter, Text: text, Contact: contact}
}

func ticks(reporter, text, contact string) report.Report {
	return report.Report{Reporter: reporter, Text: text, Contact: contact, Danger: true}
}

func correcting(seq uint64, r report.Report) report.Report {
	r.Corrects = seq
	return r
}

func near(r report.Report) report.Report {
	r.Landmark = &report.Landmark{Name: "Pelican School", Lat: 29.36, Lon: -89.96}
	return r
}

func pinned(r report.Report, metres, accuracy float64) report.Report {
	r.Location = at("", "", metres).Location
	r.Location.AccuracyM = accuracy
	return r
}

// Each row of the first reports is closed before the later ones come.
func TestWhichRowAMessageReaches(t *testing.T) {
	const tablet, elm, oak = "form-tablet", "We are trapped at 12 Elm Street", "My mother is trapped at 40 Oak Avenue"
	type reports = []report.Report
	for name, c := range map[string]struct {
		first, later reports
		want         string
	}{
		"one landmark": {nil, reports{near(ticks("a", trapped, "1")), near(ticks("b", trapped, "2"))}, "ope|Pelican School|1|1, ope|Pelican School|2|1"},
		"one pin":      {nil, reports{pinned(ticks("a", "Help", "1"), 0, 5), pinned(ticks("b", "Help", ""), 22, 5)}, "ope||1|1, ope|||1"},
		"one address":  {nil, reports{ticks("a", elm, "1"), ticks("b", elm, "2")}, "ope|12 Elm Street|1|1, ope|12 Elm Street|2|1"},
		"one device, two rough pins": {
			reports{pinned(ticks("a", "Help", "1"), 0, 200)}, reports{pinned(ticks("a", "Help", "1"), 51_000, 200)}, "clo||1|1, ope||1|1"},
		"one device, two buildings": {
			reports{ticks("a", "Trapped at Egret School", "1")}, reports{ticks("a", "Trapped at Heron Market", "1")}, "clo|Egret School|1|1, ope|Heron Market|1|1"},
		"one device, one address in two towns": {
			reports{ticks("a", "Trapped at 100 Main St, Belle Rive", "")}, reports{ticks("a", "Trapped at 100 Main St, Port Sulphur", "")}, "clo|100 Main St||1, ope|100 Main St||1"},
		"a new call from the same house": {reports{ticks("a", elm, "")}, reports{ticks("a", "My son is under the roof at 12 Elm Street", "1")}, "ope|12 Elm Street|1|2"},
		"a plea after a close":           {reports{ticks("a", elm, "")}, reports{says("a", "still waiting", "")}, "ope|12 Elm Street||2"},
		"a denial, and then the address": {
			reports{ticks("a", trapped, "")}, reports{says("a", "There is no boat", ""), says("a", "it is 45 Elm Avenue", "1")}, "ope|45 Elm Avenue|1|3"},
		"those who got out are others": {reports{ticks("a", trapped, "")}, reports{says("a", "The neighbours were rescued, we were not", "")}, "ope|||2"},
		"the way in":                   {reports{ticks("a", trapped, "")}, reports{says("a", "Come from the north side, the road is clear that way", "")}, "ope|||2"},
		"an all-clear":                 {reports{ticks("a", trapped, "")}, reports{says("a", "we have been rescued", "")}, "ope|||2 clear"},
		"words after an all-clear":     {reports{ticks("a", trapped, ""), says("a", "we have been rescued", "")}, reports{says("a", "wait, come back", "")}, "ope|||3"},
		"an all-clear for one of two": {
			reports{ticks("a", elm, ""), ticks("a", oak, "")}, reports{says("a", "We are safe now at 12 Elm Street, we were rescued", "")},
			"ope|12 Elm Street||2 clear, clo|40 Oak Avenue||1"},
		"an all-clear for either of two": {
			reports{ticks("a", elm, ""), ticks("a", oak, "")}, reports{says("a", "we have been rescued", "")}, "clo|12 Elm Street||1, ope|40 Oak Avenue||2"},
		"a second contact": {reports{ticks("a", elm, "1")}, reports{says("a", "My battery is low", "2")}, "ope|12 Elm Street|1|2, ope||2|1"},
		"a corrected address": {
			reports{ticks("a", elm, "1"), ticks("b", elm, "2")}, reports{correcting(2, ticks("b", "We are trapped at 21 Elm Street", "2"))},
			"clo|12 Elm Street|1|1, ope|21 Elm Street|2|2"},
		"a corrected later word": {
			reports{ticks("a", trapped, ""), says("a", "18 Example Lane", "")}, reports{correcting(2, says("a", "81 Example Lane", ""))}, "ope|81 Example Lane||3"},
		"a correction that only adds": {reports{ticks("a", elm, "")}, reports{correcting(1, says("a", "we are upstairs", ""))}, "ope|12 Elm Street||2"},
		"one of two calls taken back": {
			reports{ticks("a", elm, ""), ticks("a", elm, "")}, reports{correcting(2, report.Report{Reporter: "a", Withdraws: true})}, "ope|12 Elm Street||3"},
		"a correction under the form's crowd name": {
			reports{ticks(report.Crowd, elm, "")}, reports{correcting(1, ticks(report.Crowd, oak, ""))}, "ope|40 Oak Avenue||2"},
		"a tablet's next user takes theirs back": {
			reports{near(ticks(tablet, "Help", "1")), near(ticks(tablet, "Hurry", "2"))}, reports{correcting(2, report.Report{Reporter: tablet, Withdraws: true})},
			"clo||1|1, ope||2|2 clear"},
		"a tablet's next user is safe": {reports{ticks(tablet, trapped, "")}, reports{says(tablet, "we have been rescued", "2")}, "ope|||2"},
		"and gives no contact":         {reports{ticks(tablet, trapped, "")}, reports{says(tablet, "we have been rescued", "")}, "ope|||2"},
		"a tablet's next user needs diapers": {
			reports{ticks(tablet, elm, "")}, reports{near(says(tablet, "We need diapers", "2"))}, "ope|12 Elm Street||2, ope|Pelican School|2|1"},
		"a tablet's next call has an address": {reports{ticks(tablet, "Child trapped in a car", "")}, reports{ticks(tablet, elm, "")}, "clo|||1, ope|12 Elm Street||1"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := newBoard(newBench(t))
			for _, r := range c.first {
				d.save(r)
			}
			for _, row := range d.settle() {
				must(0, d.decide(row, call.Closed))
			}
			for _, r := range c.later {
				d.save(r)
			}
			if got := summary(d.settle()); got != c.want {
				t.Errorf("got %s, want %s", got, c.want)
			}
		})
	}
}

func TestACallFollowsItsPlaceWhenTheGazetteerIsCorrected(t *testing.T) {
	b, places := newBench(t), func(lat float64) []rules.Place {
		return []rules.Place{{Name: "Heron Marina", At: geo.FromDegrees(lat, -89.3)}}
	}
	b.Rules().Places = places(29.9)
	d, corrected := newBoard(b), &rules.Rules{Places: places(29.4)}
	d.save(ticks("ana", "We are trapped at Heron Marina", ""))
	moved, lost := d.settle()[0], d.rows()[0]
	moved.Relocate(corrected.Gazetteer())
	lost.Relocate(new(rules.Rules).Gazetteer())
	inArea, _, err := d.hub.Page(calls.Query{
		States: []call.State{call.Open}, Limit: 9, Box: ranking.Box{-90, 29.3, -89, 29.5}, Places: corrected.Gazetteer(), Site: func(string) *geo.Point { return &geo.Point{} },
	})
	if moved.Location.Lat != 29.4 || lost.Location != nil || len(inArea) != 1 || err != nil {
		t.Errorf("it is at %v, or without the place at %v; the area has %d rows (%v)", moved.Location, lost.Location, len(inArea), err)
	}
}

func TestAnAddedPhotoIsNoNews(t *testing.T) {
	d := newBoard(newBench(t))
	plea := at("ana", trapped, 0)
	d.save(plea, says("ana", "we have been rescued", ""))
	must(0, d.decide(d.settle()[0], call.Closed))
	again := correcting(1, plea)
	again.PhotoLocation = at("", "", 5000).Location
	seq, _, err := d.Log.Save(t.Context(), &again, [][]byte{bytes.Repeat([]byte("photo"), 9)})
	must(0, err)
	if rows := d.settle(); summary(rows) != "clo|||2 clear" || rows[0].Calls != 1 {
		t.Errorf("after a photo the rows are %+v", rows)
	}
	d.save(correcting(seq, at("ana", "we are trapped at 12 Elm Street", 0)))
	if rows := d.settle(); summary(rows) != "ope|12 Elm Street||3" || !strings.Contains(rows[0].Text, "Elm") {
		t.Errorf("after a correction of that version the rows are %+v", rows)
	}
}

func (b *bench) mute(reporter string) {
	b.Rules().Rulings = []rules.Ruling{{Seq: 1, Action: rules.Mute, Reporter: reporter}}
	b.restart()
}

func TestAMutedSendersCallOutlastsItsCorrection(t *testing.T) {
	d := newBoard(newBench(t))
	d.mute("ana")
	d.save(ticks("ana", trapped, "1"), correcting(1, says("ana", "18 Example Lane", "")))
	if rows := d.settle(); summary(rows) != "ope|18 Example Lane|1|2" || !rows[0].Flood || rows[0].Text != trapped {
		t.Errorf("the rows are %+v", rows)
	}
}

func TestOnlyTheRepeatsOfAMutedFloodTravelAsACount(t *testing.T) {
	d := newBoard(newBench(t))
	d.mute("ana")
	const sent = usualRun + 4
	words := func(n int) string { return fmt.Sprintf("we are trapped, %d of us", 2+n) }
	for n := range sent {
		d.save(ticks("ana", words(n), ""))
	}
	shown := fmt.Sprintf("%+v", d.settle())
	for n := range sent {
		if !strings.Contains(shown, words(n)) {
			t.Errorf("no row has %q", words(n))
		}
	}
}

func TestStrangersUnderTheFormsCrowdNameAreNoFlood(t *testing.T) {
	d := newBoard(newBench(t))
	d.mute(report.Crowd)
	for range 20 {
		d.save(ticks(report.Crowd, "Help", ""))
	}
	if rows := d.settle(); len(rows) != 20 || slices.ContainsFunc(rows, func(row calls.Row) bool { return row.Flood }) {
		t.Errorf("the rows are %+v", rows)
	}
}

var school = catalog.Event{ID: 7, Kind: "rescue", LogScore: 12, Shape: []catalog.Disc{{Centre: geo.FromDegrees(29.30007, -89.90003), RadiusM: 300}}}

func TestACrowdLosesNoWordsAndItsFoldedCallersAreFollowed(t *testing.T) {
	d := newBoard(newBench(t, school))
	for n := range 30 {
		d.save(at(fmt.Sprint("onlooker-", n), "people are trapped inside", 0))
	}
	d.save(at("teacher", "children are trapped inside", 0), at("household", "my father is trapped behind the school", 133), at("last", "people are trapped inside", 0))
	rows := d.settle()
	if len(rows) != 2 || rows[0].Reporters != 32 || rows[0].Version > 8 || rows[1].Reporter != "household" || !slices.ContainsFunc(rows[0].History, func(p calls.Past) bool { return p.Reporter == "teacher" }) {
		t.Fatalf("the rows are %+v", rows)
	}
	must(0, d.decide(rows[0], call.Acknowledged))
	d.restart()
	d.save(says("onlooker-9", "north wing", "1"))
	if rows = d.settle(); len(rows) != 3 || rows[0].State != call.Open || rows[0].LatestText != "north wing" || rows[0].Contact != "" || rows[2].Contact != "1" {
		t.Errorf("after a folded caller's next message the rows are %+v", rows)
	}
}

func TestADefaultPinIsNoPlace(t *testing.T) {
	b := newBench(t)
	scheme := must(tally.NewScheme(b.Rules(), &catalog.Catalog{Placeholders: []geo.Point{geo.FromDegrees(29.30007, -89.90003)}}, nil))
	b.Scheme = func() *tally.Scheme { return scheme }
	b.restart()
	d := newBoard(b)
	d.save(at("desk", trapped, 0), at("desk", "my father is not breathing", 0))
	if rows := d.settle(); len(rows) != 2 || rows[0].Location != nil {
		t.Errorf("the rows are %+v", rows)
	}
}

func TestABusyCloudletForgetsNoCaller(t *testing.T) {
	b := newBench(t)
	reports := []report.Report{ticks("ana", trapped, "")}
	for n := range remembered + 100 {
		reports = append(reports, ticks(fmt.Sprint("house-", n), "Help", ""))
	}
	b.save(append(reports, says("ana", "18 Example Lane", ""))...)
	b.Uplink.Kbps, b.Uplink.BudgetBytes = 100_000, 1<<30
	b.restart()
	if !slices.ContainsFunc(b.drain(), func(c call.Call) bool { return c.Place == "18 Example Lane" }) {
		t.Error("her address was not sent")
	}
}

func TestAWordFollowsItsCallFromAnotherCloudlet(t *testing.T) {
	d := newBoard(newBench(t))
	called := time.Now().Add(-time.Minute)
	must(d.journal.AddCalls(&call.Entry{Deliveries: []call.Delivery{{Producer: "p2", Batch: call.Batch{Calls: []call.Call{{Seq: 1, Key: 1, Received: called, Reporter: "ana", Text: trapped}}}}}}))
	d.save(says("ana", "18 Example Lane", ""), says("ben", "20 Example Lane", ""))
	d.settle() // the cursor passes her address before the hub tells of her call
	d.hearOf("ana", called)
	d.next() // this batch is lost
	d.relink()
	d.commit(d.next())
	d.save(says("ana", "call me", "1"))
	if got := summary(d.settle()); got != "ope|18 Example Lane|1|3" {
		t.Error("the rows are", got)
	}
}

func TestACallWithoutAnIDKeepsNoKeyOfAnotherLog(t *testing.T) {
	keys := map[uint64]bool{}
	for _, landmark := range []string{"Pelican School", "Magnolia Market"} {
		b := newBench(t)
		b.save(report.Report{Danger: true, Landmark: &report.Landmark{Name: landmark, Lat: 29.5, Lon: -89.8}})
		keys[b.drain()[0].Key] = true
	}
	if len(keys) != 2 {
		t.Error("two calls with one seq have one key")
	}
}

func TestLateInADailyCapShortCallsPassLongOnes(t *testing.T) {
	b := newBench(t)
	b.Uplink.DailyBytes = 200_000
	b.restart()
	b.alarm.DayLow = func() bool { return true }
	for n := range 20 {
		b.save(ticks(fmt.Sprint("house-", n), strings.Repeat("help ", 250), ""))
	}
	b.save(ticks("ana", trapped, ""))
	batch := b.next()
	if waiting, _ := b.alarm.session.Load().queue.waiting(time.Now()); batch.Calls[0].Reporter != "ana" || waiting < 15 {
		t.Errorf("%s goes first, and %d wait", batch.Calls[0].Reporter, waiting)
	}
}

// Households share devices, write on, and correct themselves, while batches are lost, the cloudlet restarts and commanders decide on what they last read.
func TestNoWordIsLostMixedOrClosedUnseen(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			d, dice := newBoard(newBench(t, school)), rand.New(rand.NewPCG(seed, 23))
			owners, lastCall, seenBy := map[string]int{}, map[int]uint64{}, map[string]int{}
			var read []calls.Row
			for range 25 {
				for range 1 + dice.IntN(6) {
					house := dice.IntN(18)
					r := householdWrites(dice, house, len(owners), lastCall[house])
					d.save(r)
					owners[r.Text] = house
					if r.Danger {
						lastCall[house] = d.Log.Head()
					}
				}
				switch batch := d.next(); dice.IntN(5) {
				case 0:
					d.restart()
				case 1:
					d.relink()
				default:
					d.commit(batch)
				}
				if len(read) > 0 {
					row := read[dice.IntN(len(read))]
					if err := d.decide(row, call.Closed); err == nil {
						seenBy[row.ID] = row.Version
					} else if !errors.Is(err, calls.ErrMissed) {
						t.Fatal(err)
					}
				}
				if dice.IntN(2) == 0 {
					read = d.rows()
				}
			}
			rows := d.settle()
			checkRows(t, rows, owners, seenBy)
			checkFound(t, rows)
		})
	}
}

// householdWrites gives a household's nth message of all. Below 12, three households share a device. The rest have their own.
func householdWrites(dice *rand.Rand, house, n int, lastCall uint64) report.Report {
	r := report.Report{Reporter: fmt.Sprint("device-", house/3), Text: []string{"still waiting", "There is no boat", "we have been rescued", "the power is back", "the water is still rising"}[dice.IntN(5)]}
	if house >= 12 {
		r.Reporter = fmt.Sprint("phone-", house)
	}
	if lastCall == 0 || dice.IntN(3) == 0 {
		r.Text, r.Danger = trapped, true
		if dice.IntN(4) == 0 {
			r.Corrects = lastCall
		}
	}
	if dice.IntN(2) == 0 {
		r.Contact = fmt.Sprint("555-01", house)
	}
	if dice.IntN(2) == 0 {
		r.Location = at("", "", float64(house%3*200)).Location
	}
	r.Text += fmt.Sprintf(" (%c%c)", 'a'+n/26, 'a'+n%26)
	if dice.IntN(2) == 0 {
		r.Text += fmt.Sprintf(", at %d Elm Street", 10+house)
	}
	return r
}

func checkRows(t *testing.T, rows []calls.Row, owners, seenBy map[string]int) {
	shown := map[string]int{}
	for _, row := range rows {
		house, inRow := owners[row.Text], map[string]int{}
		for i, p := range row.History {
			if p.Message == nil {
				continue
			}
			if row.Calls > 0 && !p.FiledElsewhere { // a row without a call quotes a word from another's history
				shown[p.Text]++
			}
			if inRow[p.Text]++; inRow[p.Text] > 1 {
				t.Errorf("%s shows %q twice", row.ID, p.Text)
			}
			otherPin := p.Location != nil && row.Location != nil && !p.AtCloudlet && !row.AtCloudlet && *p.Location != *row.Location
			differ := func(a, b string) bool { return a != "" && b != "" && a != b }
			if p.FiledElsewhere && (p.Reporter != row.Reporter || otherPin || differ(p.Name, row.Name) || differ(p.Contact, row.Contact)) {
				t.Errorf("%s shows %q, which cannot be about it", row.ID, p.Text)
			}
			if row.State == call.Closed && row.Version-i > seenBy[row.ID] {
				t.Errorf("%s is closed over %q", row.ID, p.Text)
			}
			if p.Says == "danger" && owners[p.Text] != house {
				t.Errorf("%s has the calls %q and %q, of two households", row.ID, row.Text, p.Text)
			}
		}
		otherContact := row.Contact != "" && row.Contact != fmt.Sprint("555-01", house)
		otherPlace := strings.Contains(row.Name, "Elm") && row.Name != fmt.Sprint(10+house, " Elm Street")
		if otherContact || otherPlace {
			t.Errorf("household %d has %q and %q: %+v", house, row.Contact, row.Name, row)
		}
	}
	for text := range owners {
		if shown[text] != 1 {
			t.Errorf("%q is shown %d times", text, shown[text])
		}
	}
}

// checkFound wants each contact, address and pin of a message that does not say "all clear" in the fields of a row of its device.
func checkFound(t *testing.T, rows []calls.Row) {
	for _, row := range rows {
		for _, p := range row.History {
			if p.Message == nil || strings.Contains(p.Text, "rescued") {
				continue
			}
			shown := func(has func(calls.Row) bool) bool {
				return slices.ContainsFunc(rows, func(other calls.Row) bool { return other.Reporter == p.Reporter && has(other) })
			}
			contact := p.Contact == "" || shown(func(r calls.Row) bool { return r.Contact == p.Contact })
			address := p.Name == "" || shown(func(r calls.Row) bool { return r.Name == p.Name })
			pin := p.Location == nil || shown(func(r calls.Row) bool { return r.Location != nil && *r.Location == *p.Location })
			if !contact || !address || !pin {
				t.Errorf("of %q the rows show: contact %v, address %v, pin %v", p.Text, contact, address, pin)
			}
		}
	}
}

func TestOnAFullLinkACallPassesOthersLaterWordsAndItsSendersOwn(t *testing.T) {
	q, now := newQueue("", time.Minute), time.Now()
	var seq uint64
	add := func(c call.Call) {
		seq++
		c.Seq, c.Key, c.Received, c.Text = seq, seq, now, fmt.Sprint(seq)
		q.add(&c, newVoice, 0, now)
	}
	for range 10 {
		add(call.Call{Reporter: "ana", Says: call.FollowUp})
	}
	add(call.Call{Reporter: "ben", Says: call.FollowUp, Contact: "1"})
	add(call.Call{Reporter: "ana"})
	add(call.Call{Reporter: "ana", Says: call.FollowUp, Contact: "2"})
	var order []uint64
	for it, _ := q.take(lastTurn); it != nil; it, _ = q.take(lastTurn) {
		order = append(order, it.seq)
		if it.seq == 12 && it.flood {
			t.Error("her one call counts as a flood")
		}
	}
	if want := []uint64{12, 11, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 13}; !slices.Equal(order, want) || len(q.last) != 0 {
		t.Errorf("the order is %v, and %d senders are remembered", order, len(q.last))
	}
}
