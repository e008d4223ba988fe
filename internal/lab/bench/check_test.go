package bench

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"crest/internal/model/fleet"
	"crest/internal/model/ranking"
	"crest/internal/model/report"
	"crest/internal/ops/rehearsal"
	"crest/internal/workload"
)

// at returns a time in seconds from the start of epoch 101. Epochs are 10 s.
func at(seconds float64) time.Time {
	return time.Unix(1010, 0).Add(time.Duration(seconds * float64(time.Second)))
}

func receiptAt(sent, acked float64) receipt {
	return receipt{due: at(sent).UnixNano(), sent: at(sent).UnixNano(), acked: at(acked).UnixNano()}
}

func clone(r *ranking.Ranking) *ranking.Ranking {
	var copied ranking.Ranking
	data, _ := json.Marshal(r)
	_ = json.Unmarshal(data, &copied)
	return &copied
}

func published(epoch int64, revision int, producers ...ranking.Producer) *ranking.Ranking {
	r := &ranking.Ranking{
		Epoch: epoch, Revision: revision, EndsAt: time.Unix((epoch+1)*10, 0), Complete: len(producers) == 2, Producers: producers,
		Events: []ranking.Event{{Rank: 1, ID: "E-1", Score: 12}, {Rank: 2, ID: "E-2", Score: 6}},
	}
	if !r.Complete {
		r.Missing = []ranking.Missing{{ID: "b", Reason: ranking.Late}}
	}
	return r
}

// soundRecord is a run of three epochs, the first a warm-up. In the last, b is
// late, and a second revision adds it.
func soundRecord() *record {
	rec := &record{
		schedule: schedule{
			fleet:   &fleet.Fleet{Producers: []fleet.Producer{{ID: "a", Kbps: 64}, {ID: "b", Kbps: 64, BudgetBytes: 12_000}}},
			epoch:   10 * time.Second,
			outages: map[string][]rehearsal.Outage{},
		},
		receiptSet: receiptSet{receipts: map[string]map[uint64]receipt{
			"a": {1: receiptAt(1, 1.01), 2: receiptAt(12, 12.02), 3: receiptAt(19.99, 20.03), 4: receiptAt(25, 25.01)},
			"b": {1: receiptAt(2, 2.01)},
		}},
		warmup: 1, settle: 40 * time.Second,
		traffic: map[string][]epochTraffic{
			"a": {{101, 9000, 9000}, {102, 1000, 500}, {103, 3000, 1500}},
			"b": {{101, 6000, 100}, {102, 500, 500}, {103, 500, 500}},
		},
		central: map[revisionKey]*ranking.Ranking{},
	}
	a := func(cut uint64) ranking.Producer { return ranking.Producer{ID: "a", Cut: cut} }
	b := ranking.Producer{ID: "b", Cut: 1}
	for _, revisions := range [][]sighting{
		{{published(101, 1, a(1), b), at(14)}},
		{{published(102, 1, a(2), b), at(20.5)}},
		{{published(103, 1, a(4)), at(31)}, {published(103, 2, a(4), b), at(33)}},
	} {
		e := &epochRecord{Number: revisions[0].Epoch, PhotosAt: map[string][]time.Time{}}
		for _, seen := range revisions {
			e.see(seen)
			rec.central[revisionKey{seen.Epoch, seen.Revision}] = clone(seen.Ranking)
		}
		rec.epochs = append(rec.epochs, e)
	}
	return rec
}

// agreed changes a revision and the centralized answer alike, as a fault in the
// steps themselves would.
func (r *record) agreed(epoch int64, revision int, change func(*ranking.Ranking)) {
	change(r.epochs[epoch-101].Revisions[revision-1].Ranking)
	change(r.central[revisionKey{epoch, revision}])
}

func TestSoundRunsPass(t *testing.T) {
	for name, change := range map[string]func(*record){
		"as it is":                       func(*record) {},
		"a report within ε is in":        func(r *record) { r.agreed(102, 1, func(p *ranking.Ranking) { p.Producers[0].Cut = 3 }) },
		"the budget is used in full":     func(r *record) { r.traffic["b"][1].down = 12_000 },
		"the warm-up has no ranking":     func(r *record) { r.epochs[0].Revisions = nil },
		"photos fill in after the first": func(r *record) { r.epochs[1].see(withPhotos(r.epochs[1].newest(), 25, 1, 3)) },
	} {
		rec := soundRecord()
		change(rec)
		if found := rec.violations(); len(found) > 0 {
			t.Errorf("%s: %q", name, found)
		}
	}
}

func TestPlantedFaultsAreCaught(t *testing.T) {
	cutOfA := func(epoch int64, revision int, cut uint64) func(*record) {
		return func(r *record) { r.agreed(epoch, revision, func(p *ranking.Ranking) { p.Producers[0].Cut = cut }) }
	}
	partial := func(change func(*ranking.Ranking)) func(*record) {
		return func(r *record) { r.agreed(103, 1, change) }
	}
	seenAgain := func(revision int, change func(*ranking.Ranking)) func(*record) {
		return func(r *record) {
			again := clone(r.central[revisionKey{103, revision}])
			change(again)
			r.epochs[2].see(sighting{again, at(40)})
		}
	}
	for want, plant := range map[string]func(*record){
		`epoch 101 revision 1: it differs from crest rank: events[1]`: func(r *record) { r.epochs[0].newest().Events[1].Score++ },
		`epoch 103 revision 1: it differs from crest rank: events has 1 entries, not 2`: func(r *record) {
			first := r.epochs[2].Revisions[0]
			first.Events = first.Events[:1]
		},
		"changes has 0 entries, not 1": func(r *record) { r.central[revisionKey{102, 1}].Changes = []ranking.Change{{Type: ranking.Merge}} },
		"has no step for it":           func(r *record) { delete(r.central, revisionKey{103, 2}) },

		"complete is true with 1 cloudlets missing": partial(func(p *ranking.Ranking) { p.Complete = true }),
		"list b 0 times":               partial(func(p *ranking.Ranking) { p.Missing, p.Complete = nil, true }),
		"list a 2 times":               partial(func(p *ranking.Ranking) { p.Missing[0].ID = "a" }),
		"c, which is not in the fleet": partial(func(p *ranking.Ranking) { p.Producers[0].ID = "c" }),
		"ends_at is":                   partial(func(p *ranking.Ranking) { p.EndsAt = at(31) }),

		"the cut 1 of a leaves out seq 2, acknowledged 7.98s before the end": cutOfA(102, 1, 1),
		"the cut 2 of a holds seq 2, sent 2s after the end":                  cutOfA(101, 1, 2),
		"the cut 4 of a holds seq 4":                                         cutOfA(102, 1, 4),
		"the cut of a moved from 4 to 5":                                     cutOfA(103, 2, 5),
		"the cut 0 of b leaves out seq 1": func(r *record) {
			r.agreed(103, 2, func(p *ranking.Ranking) { p.Producers[1].Cut = 0 })
		},

		"revision 2 changed after it was published": seenAgain(2, func(p *ranking.Ranking) { p.Events[0].Title = "other" }),
		"revision 1 was served after revision 2":    seenAgain(1, func(*ranking.Ranking) {}),

		"epoch 101: the link of b was offered 12001 bytes up": func(r *record) { r.traffic["b"][0].up = 12_001 },
		"64001 down, over its budget of 64000":                func(r *record) { r.traffic["a"][2].down = 64_001 },
		"epoch 101: the uplink t was offered 20001 bytes up": func(r *record) {
			r.fleet.Uplinks = []fleet.Terminal{{ID: "t", Kbps: 64, BudgetBytes: 20_000}}
			r.fleet.Producers[0].UplinkID, r.fleet.Producers[1].UplinkID = "t", "t"
			r.traffic["a"][0].up, r.traffic["b"][0].up = 10_000, 10_001
		},

		"epoch 102: no ranking was published":                  func(r *record) { r.epochs[1].Revisions = nil },
		"epoch 103: no ranking covered every healthy cloudlet": func(r *record) { r.epochs[2].Revisions = r.epochs[2].Revisions[:1] },
		"no report was acknowledged":                           func(r *record) { r.receipts = nil },
	} {
		rec := soundRecord()
		plant(rec)
		if found := strings.Join(rec.violations(), "\n"); !strings.Contains(found, want) {
			t.Errorf("want %q among:\n%s", want, found)
		}
	}
}

func TestClerkCountsRetriesOnceAndCatchesReusedSeqs(t *testing.T) {
	var file strings.Builder
	c := newReceiptWriter(&file)
	for _, answer := range []struct {
		id  string
		seq uint64
	}{{"x", 1}, {"x", 1}, {"y", 2}, {"z", 2}, {"refused", 0}} {
		c.note(&rehearsal.Delivery{Producer: "a", Report: report.Report{ID: answer.id}, Seq: answer.seq, Answered: at(1)})
	}
	var rec record
	if err := c.finish(&rec, 6); err != nil {
		t.Fatal(err)
	}
	var lines []workload.Line
	err := workload.ReadLines(strings.NewReader(file.String()), func(l workload.Line) error { lines = append(lines, l); return nil })
	if err != nil || len(lines) != 2 || lines[1].ID != "y" || lines[1].Seq != 2 || rec.acknowledged() != 2 || rec.refused != 1 {
		t.Errorf("wrote %+v, %v, with %d refused", lines, err, rec.refused)
	}
	if len(rec.failures) != 2 || !strings.Contains(rec.failures[0], "gave seq 2 to two reports") || !strings.Contains(rec.failures[1], "1 reports had no answer") {
		t.Errorf("the failures are %q", rec.failures)
	}
}

func FuzzLabels(f *testing.F) {
	f.Add("epoch,producer,id,event\n102,a,x,E-1\n")
	f.Fuzz(func(t *testing.T, text string) {
		rec := soundRecord()
		rec.photosOf = map[reportKey][]int{{"a", "x"}: {1, 2, 3, 4}}
		_ = rec.countAvailablePhotos(strings.NewReader(text))
		for key, n := range rec.available {
			if n > photosWanted {
				t.Errorf("%v has %d photos", key, n)
			}
		}
	})
}
