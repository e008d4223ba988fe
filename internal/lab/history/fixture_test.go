package history

import (
	"fmt"
	"time"
)

const (
	firstEpoch = 1000
	epochs     = 8
	// partialAt is the epoch, counted from the first, for which b is cut off.
	partialAt = 4
	// perEpoch is how many reports each cloudlet takes in an epoch.
	perEpoch = 21
)

// at returns a time in seconds from the first epoch's start.
func at(seconds float64) time.Time {
	return time.Unix(firstEpoch*10, 0).Add(time.Duration(seconds * float64(time.Second)))
}

// sound returns a record that keeps every promise. Each epoch, at each of two
// cloudlets, 8 new people report Alpha, 6 Beta and 6 Gamma, and one of the 8
// reports Alpha again. Beta is older than Gamma, so it takes the second place.
func sound() *Record {
	r := &Record{
		Settings: Settings{EpochMs: 10_000, Window: 2, K: 2}, Hubs: []string{"h0"}, Cloudlets: []string{"a", "b"},
		Began: at(0), Calm: at(55), Ended: at(85),
		Scenes:   []Scene{{"Alpha", Location{1, 1}}, {"Beta", Location{2, 2}}, {"Gamma", Location{3, 3}}},
		Faults:   []Fault{{Kind: "cut", Nodes: []string{"b"}, From: at(45), To: at(59)}},
		Traffic:  []Traffic{{Cloudlet: "a", Budget: 12_000, From: at(0), Up: make([]int64, 100), Down: make([]int64, 100)}},
		Holdings: []Reading[Holding]{{"h0", at(86), Holding{Steps: epochs}}},
	}
	r.Traffic[0].Up[20], r.Traffic[0].Up[70] = 12_000, 12_000
	for i, scene := range r.Scenes {
		r.Lookups = append(r.Lookups, Reading[Lookup]{"h0", at(86), Lookup{ID: fmt.Sprint("E-", i+1), Location: &scene.Location}})
	}
	for epoch := range epochs {
		addReports(r, "a", epoch)
		addReports(r, "b", epoch)
		addRanking(r, epoch)
	}
	return r
}

func addReports(r *Record, cloudlet string, epoch int) {
	for i := range perEpoch {
		seq := epoch*perEpoch + i + 1
		sent := at(float64(epoch)*10 + 2 + float64(i)/4)
		r.Reports = append(r.Reports, &Report{
			Cloudlet: cloudlet, ID: fmt.Sprint(cloudlet, seq), Reporter: fmt.Sprint(epoch, "-", i%20), Scene: int("000000001111112222220"[i] - '0'),
			Attempts: []Attempt{{Sent: sent, Done: sent.Add(time.Millisecond), Status: 201, Producer: cloudlet, Seq: uint64(seq)}},
		})
	}
}

func addRanking(r *Record, epoch int) {
	end, edition := float64(epoch+1)*10, Edition{firstEpoch + int64(epoch), 1}
	ranking := Ranking{Edition: edition, EndsAt: at(end), PublishedAt: at(end + 1), Complete: true}
	step := Step{Index: epoch + 1, Edition: edition}
	cut := func(age int) uint64 { return uint64(max(0, epoch+1-age) * perEpoch) }
	for _, id := range r.Cloudlets {
		if id == "b" && epoch == partialAt {
			ranking.Complete, ranking.Missing = false, []Missing{{ID: id, Reason: "unreachable"}}
			continue
		}
		ranking.Producers = append(ranking.Producers, Producer{ID: id, Cut: cut(0)})
		step.Producers = append(step.Producers, Producer{ID: id, Cut: cut(0), Earlier: []uint64{cut(1), cut(2)}})
	}
	// This epoch's people are worth 2 each, and the last epoch's 1.
	worth, crowds, n := 3, 2, len(step.Producers)
	if epoch == 0 {
		worth, crowds = 2, 1
	}
	format := Format{Name: "csv", Edition: edition, Complete: ranking.Complete, Missing: []string{"b"}}
	for i, people := range []int{8, 6} {
		e := Event{Rank: i + 1, ID: fmt.Sprint("E-", i+1), Score: uint64(people * worth * n), Reporters: people * crowds * n, Cloudlets: n, Location: &r.Scenes[i].Location}
		ranking.Events, format.Events = append(ranking.Events, e), append(format.Events, fmt.Sprint(e.ID, " ", e.Score))
	}
	seen := at(end + 1.1)
	r.Rankings = append(r.Rankings, Reading[Ranking]{"h0", seen, ranking})
	r.Steps = append(r.Steps, Reading[Step]{"h0", seen, step})
	r.Latest = append(r.Latest, Reading[Edition]{"h0", seen, edition})
	if epoch == partialAt {
		r.Formats = append(r.Formats, Reading[Format]{"h0", seen, format})
	}
}
