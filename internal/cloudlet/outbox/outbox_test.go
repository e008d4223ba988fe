package outbox

import (
	"context"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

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
