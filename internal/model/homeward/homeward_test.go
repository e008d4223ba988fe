package homeward

import (
	"crypto/ed25519"
	"encoding/base64"
	"errors"
	"reflect"
	"testing"

	"crest/internal/model/call"
)

var closing = call.Decision{ID: "C-p1-1", By: "Ana", Effect: call.Effect{Key: 5, Site: "p1", Covers: []call.Cover{{State: call.Closed, Seen: call.Refs{{Key: 7}}}}}}

func FuzzDecode(f *testing.F) {
	answer := Answer{[]Item{{Decision: &closing}, {Event: &Event{ID: "P-00000001-1"}}}, []Watch{{"p1", 7, [][2]uint64{{1, 2}}}}, []string{"p2"}}
	question := Question{[]uint64{5}, []call.Decision{closing}, answer.Watched, 9, []Fate{{"p2", true}}}
	a, errA := DecodeAnswer(answer.Encode())
	q, errQ := DecodeQuestion(question.Encode())
	if !reflect.DeepEqual(a, answer) || !reflect.DeepEqual(q, question) || errA != nil || errQ != nil {
		f.Fatalf("got %+v and %+v, with %v and %v", a, q, errA, errQ)
	}
	f.Add(answer.Encode())
	f.Add(question.Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if a, err := DecodeAnswer(data); err == nil {
			for _, it := range a.Items {
				if it.Check() == nil && it.Key() == 0 {
					t.Errorf("%+v passes, and could never be confirmed", it)
				}
			}
		}
		if q, err := DecodeQuestion(data); err == nil && len(q.Taken) > len(data) {
			t.Errorf("%d bytes give %d keys", len(data), len(q.Taken))
		}
	})
}

func TestASignatureServesOneKeyOneNodeAndOnePurpose(t *testing.T) {
	public, private, _ := ed25519.GenerateKey(nil)
	other, _, _ := ed25519.GenerateKey(nil)
	key, signed := base64.StdEncoding.EncodeToString(public), Sign("p1", Question{Taken: []uint64{5}}, private)
	if q, err := signed.Open("", key); err != nil || q.Taken[0] != 5 {
		t.Fatalf("got %+v and %v", q, err)
	}
	renamed := *signed
	renamed.Node = "p2"
	_, wrongKey := signed.Open(base64.StdEncoding.EncodeToString(other))
	_, wrongNode := renamed.Open(key)
	_, wrongPurpose := (*Signed[Manifest])(signed).Open(key)
	for _, err := range []error{wrongKey, wrongNode, wrongPurpose} {
		if !errors.Is(err, ErrForged) {
			t.Errorf("got %v", err)
		}
	}
}
