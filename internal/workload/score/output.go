package score

import (
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"

	"crest/internal/model/ranking"
)

// output is what `crest rank` said about one epoch.
type output struct {
	ranking.Ranking
	// epoch counts from 0 in Unix time. The ranking may count from 1 instead.
	epoch     int64
	labels    []label
	districts map[string]*ranking.Ranking
	// shown holds the ranking's events, and then those that only districts rank. places finds them by ID.
	shown  []ranking.Event
	places map[string]int
}

func newOutput() *output {
	return &output{districts: map[string]*ranking.Ranking{}, places: map[string]int{}}
}

// label puts a report in the ranked event at an index of shown.
type label struct{ report, ranked int32 }

// readRankings returns the outputs by the epoch numbers that they bear.
func readRankings(r io.Reader, o Options) (map[int64]*output, error) {
	outputs := map[int64]*output{}
	decoder := json.NewDecoder(r)
	for n := 1; ; n++ {
		out := newOutput()
		err := decoder.Decode(&out.Ranking)
		out.epoch = o.epochOf(out.EndsAt) - 1
		switch {
		case errors.Is(err, io.EOF):
			return outputs, nil
		case err != nil:
			return nil, fmt.Errorf("ranking %d: %w: give the standard output of crest rank", n, err)
		case out.Epoch != out.epoch && out.Epoch != out.epoch+1:
			return nil, fmt.Errorf("ranking %d does not have epochs of %v: give the --epoch that it was ranked with", n, o.Epoch)
		case out.District != "" && (o.Districts == nil || outputs[out.Epoch] == nil || len(out.Events) > o.DistrictK):
			return nil, fmt.Errorf("ranking %d is a district's: give the districts and the --district-k that it was ranked with, and its epoch's ranking before it", n)
		case out.District != "":
			outputs[out.Epoch].addDistrict(&out.Ranking)
			continue
		case len(out.Events) > o.K:
			return nil, fmt.Errorf("ranking %d has %d events: give the --k that it was ranked with", n, len(out.Events))
		case outputs[out.Epoch] != nil:
			return nil, fmt.Errorf("ranking %d repeats epoch %d: give one ranking for each epoch", n, out.Epoch)
		}
		outputs[out.Epoch] = out
		for _, e := range out.Events {
			out.show(e)
		}
	}
}

func readLabels(r io.Reader, t *truth, outputs map[int64]*output) error {
	rows := csv.NewReader(r)
	rows.ReuseRecord = true
	if header, err := rows.Read(); err != nil || !slices.Equal(header, []string{"epoch", "producer", "id", "event"}) {
		return errors.New("no header epoch,producer,id,event: give the file that crest rank --labels wrote")
	}
	for {
		row, err := rows.Read()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		if err := addLabel(row, t, outputs); err != nil {
			line, _ := rows.FieldPos(0)
			return fmt.Errorf("line %d: %w", line, err)
		}
	}
}

func addLabel(row []string, t *truth, outputs map[int64]*output) error {
	const sameRun = "give the rankings and labels of one run over this workload"
	producer, id, event := row[1], row[2], row[3]
	epoch, err := strconv.ParseInt(row[0], 10, 64)
	out := outputs[epoch]
	if err != nil || out == nil {
		return fmt.Errorf("epoch %q has no ranking: %s", row[0], sameRun)
	}
	ranked, isRanked := out.places[event]
	switch report, found := t.byID[t.hash(producer, id)]; {
	case !isRanked:
		return fmt.Errorf("event %q is not ranked in epoch %d: %s", event, epoch, sameRun)
	case !found:
		return fmt.Errorf("producer %q has no report %q: %s", producer, id, sameRun)
	case report == ambiguous:
		return fmt.Errorf("producer %q has several reports with the id %q: give each an id of its own, and rank again", producer, id)
	case t.value(out.epoch-t.reports[report].epoch) == 0:
		return fmt.Errorf("report %q of %q is outside the window of epoch %d: give the --window that it was ranked with", id, producer, epoch)
	default:
		out.labels = append(out.labels, label{report, int32(ranked)})
		return nil
	}
}
