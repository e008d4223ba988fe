package central

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"time"

	"crest/internal/model/fleet"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/step/tally"
)

// maxEpochs catches a file with one wild date before it costs hours.
const maxEpochs = 500_000

// Rank learns and ranks each epoch from the file's first report to its last,
// with no producer missing. The fleet, which may be nil, gives the budgets.
func Rank(file *File, r *rules.Rules, f *fleet.Fleet, each func(*Outcome) error) error {
	fold := NewFold(file, Under(r))
	if err := file.load(); err != nil {
		return err
	}
	// A census reaches back before the window.
	file.onward = !slices.ContainsFunc(r.Rulings, func(ruling rules.Ruling) bool { return ruling.Action.Closes() })
	first, last, err := file.epochs(r.Settings)
	if err != nil {
		return err
	}

	budgets := map[string]int64{}
	for id := range file.logs {
		budgets[id] = 0
	}
	if f != nil {
		for _, p := range f.Producers {
			budgets[p.ID] = f.Uplink(p, r.Settings.Epoch()).BudgetBytes
		}
	}
	ids := slices.Sorted(maps.Keys(budgets))

	for epoch := first; epoch <= last; epoch++ {
		record := &ranking.Step{Index: uint64(epoch - first + 1), Epoch: epoch, Revision: 1}
		for _, id := range ids {
			cutAt := cmp.Or(file.logs[id], noLog).cutAt
			record.Producers = append(record.Producers, ranking.StepProducer{
				ID: id, BudgetBytes: budgets[id], Cuts: tally.CutsOf(r, epoch, cutAt), Censuses: tally.SpansOf(r, cutAt),
			})
		}
		outcome, err := fold.Next(record)
		if err != nil {
			return err
		}
		if err := each(outcome); err != nil {
			return err
		}
	}
	return nil
}

// epochs returns the epochs of the file's first and last reports.
func (f *File) epochs(s rules.Settings) (first, last int64, err error) {
	if len(f.logs) == 0 {
		return 0, 0, errors.New("the file holds no reports")
	}
	earliest, latest := int64(math.MaxInt64), int64(math.MinInt64)
	for _, log := range f.logs {
		earliest, latest = min(earliest, log.rows[0].receivedMs), max(latest, log.rows[len(log.rows)-1].receivedMs)
	}
	from, to := time.UnixMilli(earliest).UTC(), time.UnixMilli(latest).UTC()
	if earliest < 0 {
		return 0, 0, fmt.Errorf("a report was received at %s; give every line an RFC 3339 `received` after 1970", from.Format(time.RFC3339))
	}
	first, last = s.EpochOf(from), s.EpochOf(to)
	if last-first >= maxEpochs {
		return 0, 0, fmt.Errorf("the reports were received from %s to %s, which is more than %d epochs; correct the dates or use a longer --epoch",
			from.Format(time.RFC3339), to.Format(time.RFC3339), maxEpochs)
	}
	return first, last, nil
}

// LabelHeader is the first row of a labels file.
var LabelHeader = []string{"epoch", "producer", "id", "event"}

// WriteLabels writes a row for each report that the outcome's ranked events
// count. The file must keep IDs.
func (f *File) WriteLabels(w *csv.Writer, o *Outcome) error {
	labels := make([]string, len(o.Scheme.Events))
	for i, scored := range o.top {
		if labels[scored.Index] = o.Scheme.Events[scored.Index].ID.String(); i < len(o.Ranking.Events) {
			labels[scored.Index] = o.Ranking.Events[i].ID // One that is found on demand has an ID of its own.
		}
	}
	epoch := strconv.FormatInt(o.Ranking.Epoch, 10)
	byProducer := each(len(o.Windows), func(i int) (rows [][4]string) {
		producer, window := o.Ranking.Producers[i].ID, o.Windows[i]
		for _, vote := range window.Members(o.Scheme) {
			if labels[vote.Event] != "" {
				rows = append(rows, [4]string{epoch, producer, idCell(f.idOf(producer, vote.Seq)), labels[vote.Event]})
			}
		}
		return rows
	})
	for _, rows := range byProducer {
		for _, row := range slices.Backward(rows) {
			if err := w.Write(row[:]); err != nil {
				return err
			}
		}
	}
	return nil
}
