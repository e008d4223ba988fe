package holding

import (
	"reflect"
	"testing"

	"crest/internal/model/report"
)

func FuzzDecode(f *testing.F) {
	runs := report.Runs{{First: report.OriginID{Producer: "p0", Boot: 7, Counter: 1}, Count: 3}, {First: report.OriginID{Producer: "p0", Boot: 7, Counter: 9}, Count: 1}}
	f.Add(Question{runs, Answer{Held: runs}.Digest(), runs[1:], 5, Order{runs, 9, 1500, true, true}}.Encode())
	f.Add(Answer{runs, 9, []byte("parcel"), 12, []Doubt{{runs, 5, 77}}, []Return{{Doubt{runs, 4, 0}, 6}}}.Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if q, err := DecodeQuestion(data); err == nil {
			if again, err := DecodeQuestion(q.Encode()); err != nil || !reflect.DeepEqual(q, again) {
				t.Errorf("%+v becomes %+v, %v", q, again, err)
			}
		}
		if a, err := DecodeAnswer(data); err == nil {
			for _, run := range a.Held {
				if !a.Held.Has(run.First) || a.Held.Has(run.End()) {
					t.Errorf("%v is no set of runs", a.Held)
				}
			}
		}
	})
}
