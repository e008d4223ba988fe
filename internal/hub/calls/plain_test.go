package calls

import (
	"reflect"
	"testing"
	"time"

	"crest/internal/model/call"
	"crest/internal/model/lifeline"
)

// FuzzPlainCalls holds that what is taken from a cloudlet of another release can be read again, unchanged.
func FuzzPlainCalls(f *testing.F) {
	sound := lifeline.Calls{Number: 1, Batch: call.Batch{Calls: []call.Call{{Seq: 3, Key: 7, Reporter: "ana", Text: "We are trapped"}}}}
	sound.Batch.Through.Seq, sound.Waited = 3, []time.Duration{time.Second}
	if got, err := readPlain(lifeline.Pack(sound)); err != nil || got.Batch.Calls[0].Text != "We are trapped" {
		f.Fatalf("%+v, %v", got, err)
	}
	f.Add(lifeline.Pack(sound))
	f.Fuzz(func(t *testing.T, data []byte) {
		first, err := readPlain(data)
		if err != nil {
			return
		}
		if again, err := readPlain(lifeline.Pack(first)); err != nil || !reflect.DeepEqual(again.Batch, first.Batch) {
			t.Errorf("%+v became %+v, %v", first, again, err)
		}
	})
}
