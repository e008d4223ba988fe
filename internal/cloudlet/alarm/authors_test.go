package alarm

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"crest/internal/cloudlet/store"
	"crest/internal/model/report"
)

// listedReports passes over the report at unreadable, as heldReports may.
type listedReports struct {
	source
	all        []store.Saved
	unreadable uint64
	reads      int
}

func (l *listedReports) Head() uint64 { return uint64(len(l.all)) }

func (l *listedReports) Scan(after, through uint64, fn func(store.Saved) error) error {
	for _, saved := range l.all[after:through] {
		if l.reads++; saved.Seq != l.unreadable {
			must(0, fn(saved))
		}
	}
	return nil
}

func TestASearchForAuthorsFindsWhatAWholeReadingDoesAndReadsLittleAgain(t *testing.T) {
	random, log, start := rand.New(rand.NewPCG(7, 7)), &listedReports{}, time.Now()
	someone := func() *report.Report {
		return &report.Report{Reporter: []string{"", fmt.Sprint(random.IntN(900))}[min(random.IntN(5), 1)], Contact: []string{"", fmt.Sprint("504 555 ", 1000+random.IntN(900))}[random.IntN(2)]}
	}
	var x authors
	const searches = 300
	for range searches {
		for range random.IntN(40) {
			log.all = append(log.all, store.Saved{Seq: log.Head() + 1, Report: *someone(), Received: start.Add(time.Duration(log.Head()))})
		}
		from, names := start.Add(time.Duration(random.Uint64N(log.Head()+1))), map[uint64]bool{}
		for _, name := range slices.Concat(namesOf(someone()), namesOf(someone())) {
			names[name] = true
		}
		note := func(seqs *[]uint64, saved store.Saved) {
			if slices.ContainsFunc(namesOf(&saved.Report), func(name uint64) bool { return names[name] }) {
				*seqs = append(*seqs, saved.Seq)
			}
		}
		var got, want []uint64
		for _, saved := range log.all[from.Sub(start):] {
			note(&want, saved)
		}
		if log.unreadable = 0; len(want) > 0 {
			log.unreadable = want[len(want)-1]
			must(0, x.search(log, from, names, func(store.Saved) {}))
			log.unreadable = 0
		}
		must(0, x.search(log, from, names, func(saved store.Saved) { note(&got, saved) }))
		if slices.Sort(got); !slices.Equal(got, want) {
			t.Fatalf("among %d reports it finds %v, and not %v", log.Head(), got, want)
		}
	}
	if log.reads > 2*searches*pageReports {
		t.Errorf("it read %d reports of a log of %d", log.reads, log.Head())
	}
}

// lacking is a log whose first report cannot be read again once a third has come.
type lacking struct {
	source
	cause error
}

func (l lacking) Get(seq uint64) (store.Saved, error) {
	if seq == 1 && l.Head() > 2 && l.cause != nil {
		return store.Saved{}, l.cause
	}
	return l.source.Get(seq)
}

func TestGoodNewsAfterAPleaThatCannotBeReadTravelsAndClearsNothing(t *testing.T) {
	for cause, want := range map[error]string{nil: "ope|||2 clear", store.ErrCorrupt: "ope|||2", store.ErrNotFound: "ope|||2"} {
		d := newBoard(newBench(t))
		d.alarm.reports = lacking{d.Log, cause}
		d.saveEach(ticks("a", trapped, ""))
		if got := summary(d.saveEach(says("a", rescued, ""))); got != want {
			t.Errorf("with %v the rows are %s", cause, got)
		}
	}
}
