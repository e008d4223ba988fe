package photoserver

import (
	"bytes"
	"errors"
	"syscall"
	"testing"

	"crest/internal/cloudlet/store"
	"crest/internal/photo"
)

// failing is a log on a disk that has a bad spell.
type failing struct{ *memory }

func (failing) Scan(uint64, uint64, func(store.Saved) error) error { return syscall.EMFILE }
func (failing) Photo(uint64, int) ([]byte, error)                  { return nil, syscall.EMFILE }

func TestAFailedReadIsNotAnsweredAsAnAbsence(t *testing.T) {
	m := &memory{}
	m.add("fire", []byte("photo"))
	a, source := New(failing{m}, m), photo.Source{Seq: 1}
	var reply bytes.Buffer
	_, pickErr := a.Pick(t.Context(), (&photo.Pick{Seqs: []uint64{1}, Bytes: 1000}).Encode())
	_, listErr := a.List(t.Context(), (&photo.Listing{Question: photo.Question{Event: 1}, Limit: 5}).Encode())
	for name, err := range map[string]error{
		"a preview": a.send(t.Context(), &reply, photo.Fetch{Source: source}), "a slice": a.sendSlice(t.Context(), &reply, photo.Slice{Source: source}),
		"a report": pickErr, "a list": listErr,
	} {
		if !errors.Is(err, syscall.EMFILE) {
			t.Errorf("%s is answered, with the error %v", name, err)
		}
	}
}
