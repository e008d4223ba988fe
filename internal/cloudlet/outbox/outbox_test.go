package outbox

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
	"crest/internal/model/call"
	"crest/internal/model/homeward"
)

func decision(key uint64, messages ...uint64) call.Decision {
	cover := call.Cover{State: call.Closed}
	for _, message := range messages {
		cover.Seen = append(cover.Seen, call.Ref{Key: message})
	}
	return call.Decision{By: "Ana", Effect: call.Effect{Key: key, Covers: []call.Cover{cover}}}
}

// Questions and answers are lost at random, and the node crashes in the midst of writes.
func TestEveryDecisionComesHomeAndNoneIsForgotten(t *testing.T) {
	root := t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		must := func(err error) {
			if err != nil {
				t.Fatal(err)
			}
		}
		dir, err := os.MkdirTemp(root, "")
		must(err)
		box, err := Open(dir)
		must(err)
		made, home := map[uint64]bool{}, map[uint64]bool{}
		var next homeward.Question
		ended, cancel := context.WithCancel(context.Background())
		cancel()
		exchange := func() (more bool) {
			data, err := box.Answer(1200, 0)(ended, next.Encode())
			if next.Taken = nil; errors.Is(err, context.Canceled) {
				return false
			}
			answer, err := homeward.DecodeAnswer(data)
			must(err)
			for _, it := range answer.Items {
				home[it.Key()], next.Taken = true, append(next.Taken, it.Key())
			}
			return true
		}
		t.Repeat(map[string]func(*rapid.T){
			"decide": func(t *rapid.T) {
				d := decision(rapid.Uint64Range(1, 12).Draw(t, "key"), 7)
				must(box.Put(homeward.Item{Decision: &d}))
				made[d.Key] = true
			},
			"exchange": func(*rapid.T) { exchange() },
			"new link": func(*rapid.T) { next.Taken = nil },
			"crash": func(t *rapid.T) {
				const record = `{"home":[1,2,3,4,5,6,7,8,9,10,11,12]}`
				file, err := os.OpenFile(filepath.Join(dir, File), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
				must(err)
				_, err = file.WriteString("\n" + record[:rapid.IntRange(0, len(record)-1).Draw(t, "torn")])
				must(errors.Join(err, file.Close()))
				box, err = Open(dir)
				must(err)
			},
			"": func(t *rapid.T) {
				if all, _ := box.Decisions(); len(all) != len(made) {
					t.Fatalf("it has %d of %d decisions", len(all), len(made))
				}
				for key := range made {
					if !home[key] && !slices.ContainsFunc(box.Waiting(), func(it homeward.Item) bool { return it.Key() == key }) {
						t.Fatalf("%d is neither home nor waiting", key)
					}
				}
			},
		})
		for exchange() {
		}
		if !maps.Equal(home, made) || len(box.Waiting()) > 0 {
			t.Fatalf("%v of %v have come home, and %d wait", home, made, len(box.Waiting()))
		}
	})
}

func TestAHeardDecisionIsKeptAgainOnlyIfItNamesMore(t *testing.T) {
	box, err := Open(t.TempDir())
	for _, d := range []call.Decision{decision(1, 7, 8), decision(1, 7), decision(1, 8, 9), decision(1, 8, 9)} {
		err = errors.Join(err, box.Hear(homeward.Question{Decisions: []call.Decision{d}}))
	}
	if all, _ := box.Decisions(); err != nil || len(all) != 2 || len(box.Waiting()) > 0 {
		t.Errorf("it has %+v, after %v", all, err)
	}
}

func TestDamageLosesNoDecisionOrShows(t *testing.T) {
	root := t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		dir, _ := os.MkdirTemp(root, "")
		const ofAnEarlierRelease = "\n" + `{"put":{"decision":{"id":"","by":"Ana","key":99}}}` + "\n"
		failed := os.WriteFile(filepath.Join(dir, File), []byte(ofAnEarlierRelease), 0o600)
		box, _ := Open(dir)
		for n := range uint64(3) {
			failed = errors.Join(failed, box.Put(homeward.Item{Decision: new(decision(n+1, 7))}))
			want, harmed := box.Waiting(), rapid.SampledFrom([][]string{{File}, {Twin}, {File, Twin}}).Draw(t, "harmed")
			for _, name := range harmed {
				data, _ := os.ReadFile(filepath.Join(dir, name))
				data[rapid.IntRange(0, len(data)-1).Draw(t, "at")] ^= 1 << rapid.IntRange(0, 7).Draw(t, "bit")
				failed = errors.Join(failed, os.WriteFile(filepath.Join(dir, name), data, 0o600))
			}
			if box, _ = Open(dir); box.HasLost() && len(harmed) == 2 {
				return
			}
			if failed != nil || box.HasLost() || len(want) != int(n)+2 || !reflect.DeepEqual(box.Waiting(), want) {
				t.Fatalf("%d of %d wait, after %v", len(box.Waiting()), len(want), failed)
			}
		}
	})
}

func TestDecisionsGoHomeWithinTheirShareAndAgainAfterARestore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const budget, epoch, decisions = 12_000, 5 * time.Minute, 300
		box, err := Open(t.TempDir())
		dice, items := rand.New(rand.NewPCG(1, 2)), []homeward.Item{}
		for range decisions {
			d := decision(dice.Uint64(), dice.Uint64())
			d.Covers[0].State = call.Acknowledged
			items = append(items, homeward.Item{Decision: &d})
		}
		err = errors.Join(err, box.Put(items...))
		began, spent := time.Now(), 0
		ctx, cancel := context.WithTimeout(t.Context(), 99*epoch)
		defer cancel()
		var next homeward.Question
		for home := 0; home < 2*decisions && err == nil; {
			question := next.Encode()
			data, failure := box.Answer(budget, epoch)(ctx, question)
			answer, _ := homeward.DecodeAnswer(data)
			if spent += len(question) + len(data); float64(spent) > budget/budgetShare*(1.5+time.Since(began).Seconds()/epoch.Seconds()) {
				t.Fatalf("%d bytes in %v", spent, time.Since(began))
			}
			next.Taken, err, home = nil, failure, home+len(answer.Items)
			if home == decisions {
				next.Restored = 1
				continue
			}
			for _, it := range answer.Items {
				next.Taken = append(next.Taken, it.Key())
			}
		}
		if err != nil {
			t.Error(err)
		}
	})
}

func TestAfterARestoreAllThatWasHomeGoesAgainAndSaysSo(t *testing.T) {
	box, err := Open(t.TempDir())
	taken, waiting, heard, texted := decision(1, 7), decision(2, 8), decision(3, 9), homeward.Item{Texted: 4}
	err = errors.Join(err, box.Put(homeward.Item{Decision: &taken}, homeward.Item{Decision: &waiting}, texted),
		box.Hear(homeward.Question{Taken: []uint64{taken.Key, texted.Key()}, Decisions: []call.Decision{heard}}), box.Hear(homeward.Question{Restored: 1}))
	taken.Resent, heard.Resent = true, true
	for _, want := range [][]homeward.Item{{{Decision: &waiting}}, {texted, {Decision: &heard}, {Decision: &taken}}, nil} {
		if got, _ := box.news(1 << 20); err != nil || !reflect.DeepEqual(got.Items, want) {
			t.Fatalf("%+v go home in place of %+v, after %v", got.Items, want, err)
		}
		for _, it := range want {
			err = errors.Join(err, box.Hear(homeward.Question{Taken: []uint64{it.Key()}}))
		}
	}
}

func TestASiteAsksAgainForAsLongAsItHearsDecisions(t *testing.T) {
	box, err := Open(t.TempDir())
	heard := homeward.Question{Decisions: []call.Decision{decision(1, 1)}, Heard: []homeward.Watch{{Cloudlet: "p0", Runs: [][2]uint64{{9, 9}}}}}
	for n, q := range []homeward.Question{heard, {}} {
		if err = errors.Join(err, box.Hear(q)); err != nil {
			t.Fatal(err)
		}
		if next, _ := box.news(1000); len(next.Watched) != 1-n {
			t.Errorf("after %+v it asks about %+v", q, next.Watched)
		}
	}
}
