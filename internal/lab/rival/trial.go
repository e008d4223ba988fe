package rival

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sort"
	"time"

	gocmp "github.com/google/go-cmp/cmp"

	"crest/internal/model/config"
	"crest/internal/model/fleet"
	"crest/internal/model/geo"
	"crest/internal/model/ranking"
	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/ops/central"
	"crest/internal/ops/netem"
	"crest/internal/step"
	"crest/internal/step/catalog"
	"crest/internal/step/tally"
	"crest/internal/workload"
)

// trial is a workload, and the right answer for each of its epochs.
type trial struct {
	// noKeepAlives leaves those out of a replay.
	noKeepAlives bool
	Options
	settings rules.Settings
	reader   *tally.Reader
	// logs are by rising ID, and give the cloudlets their indexes.
	logs   []*log
	epochs []*epoch
}

// log is one cloudlet's reports, whose seqs count from 1.
type log struct {
	fleet.Producer
	uplink config.Uplink
	// beyond is the delay of its terminal, if it has one.
	beyond time.Duration
	site   *geo.Point
	lines  []*workload.Line
}

// cutAt returns the last seq received before t.
func (l *log) cutAt(t time.Time) uint64 {
	return uint64(sort.Search(len(l.lines), func(i int) bool { return !l.lines[i].Received.Before(t) }))
}

// epoch is the centralized computation of one epoch. Its Scheme is the catalog
// that rivals are given for free.
type epoch struct {
	*central.Outcome
	rules *rules.Rules
	step  *ranking.Step

	// districts is given to the rivals too. It has no homes unless districts are ranked.
	districts   step.Quota
	guardWeight uint64
	// heavyGuards are those that reach the last ranked score.
	heavyGuards sums
}

func newTrial(o Options) (*trial, error) {
	t := &trial{Options: o, settings: o.Rules.Settings, reader: tally.NewReader(o.Rules)}
	if err := cmp.Or(t.checkOptions(), t.fileReports()); err != nil {
		return nil, err
	}
	for _, l := range t.logs {
		terminal, _ := o.Fleet.TerminalOf(l.Producer)
		l.uplink, l.beyond = o.Fleet.Uplink(l.Producer, t.settings.Epoch()), netem.TerminalShape(terminal).Delay
	}
	first, last := t.span()
	for number := first; number <= last; number++ {
		record := &ranking.Step{Index: uint64(number - first + 1), Epoch: number, Revision: 1}
		for _, l := range t.logs {
			record.Producers = append(record.Producers, ranking.StepProducer{
				ID: l.ID, BudgetBytes: l.uplink.BudgetBytes, Cuts: tally.CutsOf(o.Rules, number, l.cutAt),
			})
		}
		t.epochs = append(t.epochs, &epoch{rules: o.Rules, step: record, guardWeight: o.Rules.MaxWeight()})
	}

	votes, _ := each(len(t.logs), func(i int) (votes []tally.Vote, _ error) {
		for n, line := range t.logs[i].lines {
			votes = t.vote(votes, t.logs[i], uint64(n+1), &line.Report)
		}
		return votes, nil
	})
	fold := central.NewFold(ballots(votes), central.Under(o.Rules))
	for _, e := range t.epochs {
		var err error
		if e.Outcome, err = fold.Next(e.step); err != nil {
			return nil, err
		}
		if o.Rules.Districts != nil {
			e.districts = quotaOf(o.Rules, fold.State().Catalog, e.Scheme)
		}
	}
	_, err := each(len(t.epochs)-o.Warmup, func(i int) (struct{}, error) {
		t.epochs[o.Warmup+i].weighGuards()
		return struct{}{}, nil
	})
	return t, err
}

func quotaOf(r *rules.Rules, c *catalog.Catalog, scheme *tally.Scheme) step.Quota {
	q, describer := step.Quota{Districts: len(r.Districts.All()), K: r.DistrictK}, c.Describer(r)
	for _, event := range scheme.Events {
		q.Homes = append(q.Homes, describer.Home(event.ID))
	}
	return q
}

func (t *trial) span() (first, last int64) {
	return t.settings.EpochOf(t.Reports[0].Received), t.settings.EpochOf(t.Reports[len(t.Reports)-1].Received)
}

func (t *trial) checkOptions() error {
	// Every epoch stays in memory, so this also catches a report with a wild date.
	const mostEpochs = 2000
	switch {
	case len(t.Reports) == 0:
		return errors.New("the workload has no reports")
	case !slices.IsSortedFunc(t.Reports, func(a, b workload.Line) int { return a.Received.Compare(b.Received) }):
		return errors.New("the reports are not in order of arrival: sort them by `received`")
	case t.settings.Window == rules.WindowAll:
		return errors.New("the rivals need votes that fade: give --window a number of epochs")
	case slices.ContainsFunc(t.Conditions, func(c Condition) bool { return c.Loss != nil && !(*c.Loss >= 0 && *c.Loss < 1) }):
		return errors.New("--loss is a fraction below 1, such as 0.05")
	case t.Warmup < 0 || t.Replays < 1 || t.Runs < 1 || slices.ContainsFunc(t.Conditions, func(c Condition) bool { return c.Burst < 0 }):
		return errors.New("give --warmup and --burst-time 0 or more, and --replays and --runs 1 or more")
	}
	first, last := t.span()
	if epochs := last - first + 1; epochs <= int64(t.Warmup) || epochs > mostEpochs {
		return fmt.Errorf("the workload spans %d epochs, and needs %d to %d: change its length, --epoch or --warmup", epochs, t.Warmup+1, mostEpochs)
	}
	return nil
}

func (t *trial) fileReports() error {
	byID := map[string]*log{}
	for _, p := range t.Fleet.Producers {
		byID[p.ID] = &log{Producer: p, site: t.Rules.Site(p.ID)}
		t.logs = append(t.logs, byID[p.ID])
	}
	slices.SortFunc(t.logs, func(a, b *log) int { return cmp.Compare(a.ID, b.ID) })
	for i := range t.Reports {
		l := byID[t.Reports[i].Producer]
		if l == nil {
			return fmt.Errorf("report %d is from %s: add it to the fleet", i+1, t.Reports[i].Producer)
		}
		l.lines = append(l.lines, &t.Reports[i])
	}
	return nil
}

// vote appends a report's vote, unless its reporter is muted.
func (t *trial) vote(votes []tally.Vote, l *log, seq uint64, r *report.Report) []tally.Vote {
	if vote, counts := t.reader.Vote(l.ID, l.site, seq, r); counts {
		return append(votes, vote)
	}
	return votes
}

// ballots holds each cloudlet's votes.
type ballots [][]tally.Vote

// Windows implements central.Reports, for steps that count the whole fleet.
func (b ballots) Windows(reader *tally.Reader, producers []ranking.StepProducer) (windows []*tally.Window, _ error) {
	for i, p := range producers {
		windows = append(windows, &tally.Window{Site: reader.Rules.Site(p.ID), Cuts: p.Cuts, Votes: b[i]})
	}
	return windows, nil
}

// checkRanking holds a whole ranking, with its districts', to the centralized one.
func (e *epoch) checkRanking(got ranking.Ranking, districts []ranking.District) error {
	got.PublishedAt = e.Ranking.PublishedAt
	if diff := gocmp.Diff(e.Ranking, got) + gocmp.Diff(e.Districts, districts); diff != "" {
		return fmt.Errorf("epoch %d differs from the centralized computation (-central +method):\n%s", e.Ranking.Epoch, diff)
	}
	return nil
}
