package alarm

import (
	"context"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"crest/internal/base/knownbug"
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
	ctx, cancel := context.WithTimeout(f.Context(), 2*time.Minute)
	defer cancel()
	must(0, f.hub.FetchDoubtful(ctx, q, func(string) bool { return true }))
	rows, next, err := f.hub.Page(q)
	return rows, must(next, err)
}

// busy has the cloudlets send every doubtful message as a stub, as if their share were spent.
func (f *smallFleet) busy() *smallFleet {
	for _, s := range f.sites {
		s.isBusy = true
		s.restart()
		f.link(s)
	}
	return f
}

func (f *smallFleet) unfetched() (n int) {
	for count := range maps.Values(f.hub.Unfetched().At) {
		n += count
	}
	return n
}

var oakStreet = regexp.MustCompile(`\d+ Oak Street`)

// The model is the set of senders whose doubtful message stands, with the address that each has given since, at any cloudlet.
func TestEachDoubtfulMessageIsCountedAndThenListedOnceWhateverFails(t *testing.T) {
	for seed := range uint64(8) {
		synctest.Test(t, func(t *testing.T) {
			f, texts := newSmallFleet(t, seed, 3), featuretest.Doubtful()
			readsMeanwhile, isBusy := seed%2 == 1, seed < 6
			if isBusy {
				f.busy()
			}
			standing, saidYes := map[string]string{}, map[string]bool{}
			var reading sync.WaitGroup
			pause := func() {
				if f.dice.IntN(3) == 0 {
					f.upset()
				}
				if readsMeanwhile && f.dice.IntN(6) == 0 {
					reading.Go(func() { f.readDoubtful("", 2) })
				}
				if time.Sleep(time.Duration(f.dice.IntN(60_000)) * time.Millisecond); !isBusy { // The share goes by the logs' clocks, which do not follow virtual time.
					for _, s := range f.sites {
						must(0, s.Log.SetClock(time.Now(), time.Now(), time.Millisecond))
					}
				}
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
			reading.Wait()

			counts, _ := f.hub.Counts()
			if counts.Open != len(saidYes) || counts.Doubtful+f.unfetched() != len(standing) || isBusy && !readsMeanwhile && counts.Doubtful != 0 || !isBusy && f.unfetched() != 0 {
				t.Fatalf("seed %d: %d said yes and %d stand, but the hub has %+v and lacks %d", seed, len(saidYes), len(standing), counts, f.unfetched())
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
			time.Sleep(10 * time.Minute)
			got := map[string]string{}
			for _, row := range listed {
				if _, twice := got[row.Reporter]; twice {
					t.Errorf("seed %d: %s is listed twice", seed, row.Reporter)
				} else if takenBack := row.AllClear; !takenBack {
					got[row.Reporter] = oakStreet.FindString(must(f.hub.Row(row.ID, 99, 0)).Name)
				}
			}
			if !maps.Equal(got, standing) || f.unfetched() != 0 {
				t.Errorf("seed %d: the list has\n%v, not\n%v, and lacks %d", seed, got, standing, f.unfetched())
			}
		})
	}
}

func TestReadingAPageFetchesLittleMoreThanThatPage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, texts := newSmallFleet(t, 1, 1).busy(), featuretest.Doubtful()
		for n := range 300 {
			f.sites[0].saveOne(says(fmt.Sprint("phone-", n), texts[len(texts)-1-n%len(texts)], ""))
		}
		time.Sleep(10 * time.Minute)
		for range 3 {
			rows, next := f.readDoubtful("", 5)
			if len(rows) != 5 || next == "" || f.unfetched() != 300-6 {
				t.Fatalf("%d rows, and %d are unfetched", len(rows), f.unfetched())
			}
		}
	})
}

func TestASendersFloodOfDoubtsDoesNotFollowTheirFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, text := newSmallFleet(t, 1, 1).busy(), featuretest.Doubtful()[0]
		f.sites[0].saveOne(says("ana", text, ""))
		time.Sleep(time.Minute)
		f.readDoubtful("", 5)
		for range 100 {
			f.sites[0].saveOne(says("ana", text, ""))
		}
		if time.Sleep(10 * time.Minute); f.unfetched() < 80 || f.unfetched() == 100 {
			t.Error(f.unfetched(), "of 100 are unfetched")
		}
	})
}

func TestADoubtfulMessageThatIsLostWithItsDiskStopsBeingCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSmallFleet(t, 1, 1)
		gone := call.Stub{Origin: report.OriginID{Producer: "p0", Boot: 7, Counter: 1}, PleaChance: 3}
		must(f.journal.AddCalls(&call.Entry{Deliveries: []call.Delivery{{Producer: "p0", Batch: call.Batch{Stubs: call.Stubs{gone}}}}}))
		if time.Sleep(time.Minute); f.unfetched() != 1 {
			t.Fatal(f.unfetched())
		}
		if rows, _ := f.readDoubtful("", 5); len(rows) != 0 || f.unfetched() != 0 {
			t.Error(rows, f.unfetched())
		}
	})
}

func TestADoubtfulMessageHoursAfterItsSendersCallWasClosedIsShown(t *testing.T) {
	for text, want := range map[string]string{"A tree is down": "clo|||1", featuretest.Doubtful()[0]: "clo|||1, ope|||1"} {
		d := newBoard(newBench(t))
		d.setClock(0)
		d.save(says("ana", trapped, ""))
		must(0, d.decide(d.settle()[0], call.Closed))
		d.setClock(2 * call.FollowFor)
		d.save(says("ana", text, ""))
		if rows := d.settle(); summary(rows) != want {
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

func TestANoThatFollowsTheReadingSendsItsRowToTheEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, texts := newSmallFleet(t, 1, 1).busy(), featuretest.Doubtful()
		f.sites[0].saveOne(says("ana", texts[0], ""))
		f.sites[0].saveOne(says("ben", texts[2], ""))
		time.Sleep(time.Minute)
		f.readDoubtful("", 5)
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

func TestABusyCloudletSpendsItsShareOnTheLikeliestTextsAndAQuietOneSendsAll(t *testing.T) {
	for perEpoch, leastSent := range map[int]uint8{wholePerEpoch: 1, 4 * wholePerEpoch: 8, 9 * wholePerEpoch: 9} {
		p, sent, lost := share{perEpoch: wholePerEpoch, senders: map[uint64]bool{}}, 0, 0
		for n := range 100 * perEpoch {
			got := &reading{}
			got.Received, got.PleaChance = time.Unix(1e9, 0).Add(time.Duration(n)*time.Hour/time.Duration(perEpoch)), uint8(1+n%call.MostPleaChance)
			if p.admits(got, false, time.Hour) {
				sent++
			} else if got.PleaChance >= leastSent {
				lost++
			}
		}
		if lost > 0 || sent > (100+savedEpochs)*wholePerEpoch {
			t.Errorf("of %d an epoch, %d are sent in all, and %d likely ones are not", perEpoch, sent, lost)
		}
	}
}

func TestAYesAtABusyCloudletKeepsTheAddressThatWasGivenAtAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, text := newSmallFleet(t, 1, 2).busy(), featuretest.Doubtful()[0]
		f.writeAfter(0, 0, says("ana", text, ""))
		f.writeAfter(20*time.Minute, 1, says("ana", "15 Oak Street", ""))
		f.writeAfter(time.Hour, 0, report.Report{Reporter: "ana", Corrects: 1, Text: text, Danger: true})
		if time.Sleep(10 * time.Minute); !strings.Contains(summary(f.rows()), "15 Oak Street") {
			t.Error(summary(f.rows()))
		}
	})
}

func TestEveryPossiblePleaCanBeReadDuringACut(t *testing.T) {
	for _, texts := range []int{20, 200} {
		synctest.Test(t, func(t *testing.T) {
			f := newSmallFleet(t, 1, 1)
			for n := range texts {
				f.sites[0].saveOne(says(fmt.Sprint("phone-", n), featuretest.Doubtful()[0], ""))
			}
			time.Sleep(10 * time.Minute)
			f.sites[0].cut()
			var wrong error
			if rows, _ := f.readDoubtful("", 1000); len(rows) != texts {
				wrong = fmt.Errorf("%d of %d can be read", len(rows), texts)
			}
			if texts > wholePerEpoch*savedEpochs {
				knownbug.Always(t, "busy-cloudlet-keeps-possible-pleas", wrong)
			} else if wrong != nil {
				t.Error(wrong)
			}
		})
	}
}
