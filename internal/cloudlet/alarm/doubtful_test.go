package alarm

import (
	"context"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"crest/internal/hub/calls"
	"crest/internal/model/call"
	"crest/internal/model/geo"
	"crest/internal/model/report"
	"crest/internal/step/feature/featuretest"
)

func (s *site) saveOne(r report.Report) uint64 {
	seq, _, err := s.Log.Save(context.Background(), &r, nil)
	return must(seq, err)
}

// readDoubtful reads a page of the list as the API does.
func (f *smallFleet) readDoubtful(after string, limit int) (rows []calls.Row, next string) {
	q := calls.Query{
		States: []call.State{call.Open}, Kind: call.DoubtfulKind, Order: calls.Oldest, After: after, Limit: limit, History: 99,
		Now: time.Now(), Site: func(string) *geo.Point { return nil },
	}
	must(0, f.hub.CatchUp(f.Context(), time.Minute))
	rows, next, err := f.hub.Page(q)
	return rows, must(next, err)
}

var address = regexp.MustCompile(`\d+ Oak Street`)

// The model is the set of senders whose doubtful message stands, with the address that each has given since, at any cloudlet.
func TestEachDoubtfulMessageIsCountedAndThenListedOnceWhateverFails(t *testing.T) {
	for seed := range uint64(6) {
		synctest.Test(t, func(t *testing.T) {
			f, texts := newSmallFleet(t, seed, 3), featuretest.Doubtful()
			standing, saidYes := map[string]string{}, map[string]bool{}
			pause := func() {
				if f.dice.IntN(3) == 0 {
					f.upset()
				}
				time.Sleep(time.Duration(f.dice.IntN(60_000)) * time.Millisecond)
			}
			for n := range 30 {
				s, sender, text := f.sites[f.dice.IntN(len(f.sites))], fmt.Sprint("phone-", n), texts[f.dice.IntN(len(texts))]
				s.saveOne(says(fmt.Sprint("bystander-", n), "A tree is down on Elm Street", ""))
				seq := s.saveOne(says(sender, text, ""))
				switch pause(); f.dice.IntN(5) {
				case 0:
					s.saveOne(report.Report{Reporter: sender, Corrects: seq, Text: text, Danger: true})
					saidYes[sender] = true
				case 1:
					s.saveOne(report.Report{Reporter: sender, Corrects: seq, Withdraws: true})
				case 2:
					standing[sender] = fmt.Sprint(n+1, " Oak Street")
					f.sites[f.dice.IntN(len(f.sites))].saveOne(says(sender, standing[sender], ""))
				default:
					standing[sender] = ""
				}
				pause()
			}
			f.heal()
			time.Sleep(10 * time.Minute)

			counts, _ := f.hub.Counts()
			if counts.Open != len(saidYes) || counts.Doubtful != len(standing) {
				t.Fatalf("seed %d: %d said yes and %d stand, but the hub has %+v", seed, len(saidYes), len(standing), counts)
			}
			for _, s := range f.sites {
				s.cut()
			}
			var listed []calls.Row
			for after, more := "", true; more; more = after != "" {
				var rows []calls.Row
				rows, after = f.readDoubtful(after, 1+f.dice.IntN(6))
				listed = append(listed, rows...)
			}
			if !slices.IsSortedFunc(listed, func(a, b calls.Row) int { return int(b.PleaChance) - int(a.PleaChance) }) {
				t.Errorf("seed %d: the likeliest are not first", seed)
			}
			got := map[string]string{}
			for _, row := range listed {
				if _, twice := got[row.Reporter]; twice {
					t.Errorf("seed %d: %s is listed twice", seed, row.Reporter)
				} else if takenBack := row.AllClear; !takenBack {
					got[row.Reporter] = address.FindString(must(f.hub.Row(row.ID, 99, 0)).Name)
				}
			}
			if !maps.Equal(got, standing) {
				t.Errorf("seed %d: the list has\n%v, not\n%v", seed, got, standing)
			}
		})
	}
}

func TestASendersFloodOfDoubtsTravelsAsACount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, text := newSmallFleet(t, 1, 1), featuretest.Doubtful()[0]
		for range 100 {
			f.sites[0].saveOne(says("ana", text, ""))
		}
		time.Sleep(10 * time.Minute)
		if rows, _ := f.readDoubtful("", 5); len(rows) != 1 || len(rows[0].History) > 17 {
			t.Error("the list has", summary(rows))
		}
	})
}

func TestNoCallWaitsForPossiblePleas(t *testing.T) {
	b, text := newBench(t), featuretest.Doubtful()[0]
	for n := range 500 {
		b.save(says(fmt.Sprint("phone-", n), text, ""))
	}
	b.save(says("phone-499", trapped, ""), says("phone-499", "12 Oak Street", ""))
	got := b.next().Calls
	if i := slices.IndexFunc(got, func(c call.Call) bool { return c.House != "" }); i < 0 || i > 2 || !slices.ContainsFunc(got[:i], func(c call.Call) bool { return c.Text == trapped }) {
		t.Errorf("the first batch begins with %+v", got[:3])
	}
}

func TestAPossiblePleasSenderIsFollowedWhileACommanderHasTheirRow(t *testing.T) {
	for state, want := range map[call.State]string{"": "ope|||1", call.Acknowledged: "ope|12 Oak Street||2"} {
		synctest.Test(t, func(t *testing.T) {
			f := newSmallFleet(t, 1, 2)
			f.writeAfter(0, 0, says("ana", featuretest.Doubtful()[0], ""))
			if time.Sleep(time.Minute); state != "" {
				f.decide(state)
			}
			f.writeAfter(4*time.Hour, 1, says("ana", "12 Oak Street", ""))
			time.Sleep(10 * time.Minute)
			rows, _ := f.readDoubtful("", 5)
			if state != "" {
				rows = f.rows()
			}
			if got := summary(rows); got != want {
				t.Errorf("%q leaves %s", state, got)
			}
		})
	}
}

func TestADoubtfulMessageHoursAfterItsSendersCallWasClosedIsShown(t *testing.T) {
	for text, want := range map[string]call.State{"A tree is down": call.Closed, featuretest.Doubtful()[0]: call.Open} {
		d := newBoard(newBench(t))
		d.setClock(0)
		d.save(says("ana", trapped, ""))
		must(0, d.decide(d.settle()[0], call.Closed))
		d.setClock(2 * call.FollowFor)
		d.save(says("ana", text, ""))
		if rows := d.settle(); len(rows) != 1 || rows[0].State != want {
			t.Errorf("%q leaves %s", text, summary(rows))
		}
	}
}

func TestADoubtfulCorrectionOfAReportElsewhereIsListed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSmallFleet(t, 1, 1)
		f.sites[0].saveOne(report.Report{Reporter: "ana", CorrectsID: "at another cloudlet", Text: featuretest.Doubtful()[0]})
		time.Sleep(time.Minute)
		if rows, _ := f.readDoubtful("", 5); len(rows) != 1 {
			t.Error("the list has", rows)
		}
	})
}

func TestANoSendsItsRowToTheEndAndOutOfTheCount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, texts := newSmallFleet(t, 1, 1), featuretest.Doubtful()
		f.sites[0].saveOne(says("ana", texts[0], ""))
		f.sites[0].saveOne(says("ben", texts[2], ""))
		time.Sleep(time.Minute)
		f.sites[0].saveOne(report.Report{Reporter: "ana", Corrects: 1, Text: texts[0], NoDanger: true})
		time.Sleep(time.Minute)
		if rows, _ := f.readDoubtful("", 5); len(rows) != 2 || rows[1].Reporter != "ana" || !strings.HasSuffix(rows[1].History[0].Text, "danger: no") {
			t.Errorf("the list has %+v", rows)
		}
		if counts, _ := f.hub.Counts(); counts.Doubtful != 1 {
			t.Errorf("the hub counts %+v", counts)
		}
	})
}
