package replies

import (
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
	"crest/internal/model/call"
	"crest/internal/model/report"
)

func origin(n uint64) report.OriginID { return report.OriginID{Producer: "p1", Boot: 7, Counter: n} }

func nthPost(n uint64) []byte {
	answer := call.Reply{To: []report.OriginID{origin(n)}, Text: "a boat is coming", Key: n, At: time.Unix(int64(n), 0)}
	return (&call.Post{Held: call.Held{Last: [call.ReplyLists]call.Mark{{Seq: n, Hash: n}}}, Replies: []call.Reply{answer}}).Encode()
}

func heldBy(t *rapid.T, b *Box) uint64 {
	answer, _ := b.Take(t.Context(), nil)
	post, err := call.DecodePost(answer)
	if err != nil {
		t.Fatal(err)
	}
	return post.Last[call.Answers].Seq
}

// The hubs go on from what a box says that it holds, so it must never say more than it has.
func TestABoxHasAllThatItSaysItHoldsWhateverBecomesOfItsFile(t *testing.T) {
	dir := t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		path := filepath.Join(dir, fileName)
		_ = os.Remove(path)
		b := Open(dir)
		for range rapid.IntRange(1, 4).Draw(t, "lives") {
			for range rapid.IntRange(1, 3).Draw(t, "posts") {
				if _, err := b.Take(t.Context(), nthPost(heldBy(t, b)+1)); err != nil {
					t.Fatal(err)
				}
			}
			before := heldBy(t, b)
			data, _ := os.ReadFile(path)
			at, fault := rapid.IntRange(0, len(data)-1).Draw(t, "at"), rapid.IntRange(0, 2).Draw(t, "fault")
			switch fault {
			case 1:
				data = data[:at]
			case 2:
				data[at] ^= 1 << rapid.IntRange(0, 7).Draw(t, "bit")
			}
			_ = os.WriteFile(path, data, 0o600)
			b = Open(dir)
			for n := range before {
				s, isHeld := b.StatusOf(origin(n+1), []report.OriginID{origin(n + 1)}), n < heldBy(t, b)
				if isHeld != s.Seen || isHeld != (len(s.Answers) == 1) || fault == 0 && !isHeld {
					t.Fatalf("it holds %d of %d, and says of %d: %+v", heldBy(t, b), before, n+1, s)
				}
			}
		}
	})
}

func TestAGuestsAnswerIsShownOnceAndDoesNotSayThatACallHasLeft(t *testing.T) {
	b := Open(t.TempDir())
	_, _ = b.Guest()(t.Context(), nthPost(1))
	if s := b.StatusOf(origin(1), nil); s.Left || !s.Seen || b.held != (call.Held{}) {
		t.Errorf("the status is %+v, and it holds %+v", s, b.held)
	}
	_, _ = b.Take(t.Context(), nthPost(1))
	if answers, next, _ := b.AnswersAfter(0); len(answers) != 1 || next != 1 {
		t.Errorf("the answers are %+v", answers)
	}
}

func FuzzPost(f *testing.F) {
	f.Add(nthPost(3))
	f.Add((&call.Post{Notice: &call.Notice{Text: "a", Translations: map[string]string{"es": "b"}, Until: time.Unix(9, 0)}}).Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		post, err := call.DecodePost(data)
		if err != nil {
			return
		}
		if again, err := call.DecodePost(post.Encode()); err != nil || !reflect.DeepEqual(again, post) {
			t.Errorf("%+v came back as %+v (%v)", post, again, err)
		}
	})
}

func TestOnlyASightingFromTheHubsSaysThatACallHasLeft(t *testing.T) {
	b := Open(t.TempDir())
	for i, post := range [][]byte{nthPost(1), (&call.Post{Replies: []call.Reply{{To: []report.OriginID{origin(1)}}}}).Encode()} {
		if _, err := b.Take(t.Context(), post); err != nil || b.StatusOf(origin(1), nil).Left != (i == 1) {
			t.Errorf("post %d leaves %+v: %v", i, b.StatusOf(origin(1), nil), err)
		}
	}
}
