package report

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
)

func TestAnUnknownFieldsValueIsSaved(t *testing.T) {
	r, omitted, err := ParseWithOmitted(fmt.Appendf(nil, `{"text": "Trapped", "blob": %q, "phone": "555 0100"}`, strings.Repeat("x", MaxTextBytes)))
	if err != nil || r.Validate(0) != nil {
		t.Fatal(err, r.Validate(0))
	}
	saved, _, _ := Decode[[sha256.Size]byte](AppendSaved[[sha256.Size]byte](nil, &r, nil))
	if saved.Unknown != `{"phone":"555 0100"}` || fmt.Sprint(omitted.Dropped) != "[blob]" {
		t.Errorf("it has %q, without %v", saved.Unknown, omitted.Dropped)
	}
	if !reflect.DeepEqual(saved.Words(), Report{Text: "Trapped"}) {
		t.Error("a retry with other unknown fields would conflict")
	}
}

func TestAnEarlierReleaseKeepsLaterFieldsAsATime(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		text := func() string {
			return rapid.SampledFrom([]string{"", "a", annexMark, annexOf(&Report{Remarks: "b"})}).Draw(t, "text")
		}
		r := Report{Text: "Fire", Time: text(), Marks: Marks(text()), Remarks: text(), Unknown: text(), LapsesIf: rapid.Uint64().Draw(t, "hash")}
		r.NoDanger = rapid.Bool().Draw(t, "no danger")
		if rapid.Bool().Draw(t, "lapses") {
			r.LapsesAt = time.UnixMilli(1_800_000_000_000).UTC()
		}
		for range rapid.IntRange(0, int(min(r.LapsesIf, 3))).Draw(t, "later") {
			r.LapsesIfLater = append(r.LapsesIfLater, rapid.Uint64().Draw(t, "later hash"))
		}
		content := Append[[sha256.Size]byte](nil, &r, nil)
		// Its last fields are those of the first release: the text, and no tags, location or photos.
		if !bytes.HasSuffix(content, []byte("Fire\x00\x00\x00")) {
			t.Fatalf("%q has fields that an earlier release refuses", content)
		}
		if got, _, err := Decode[[sha256.Size]byte](content); err != nil || !reflect.DeepEqual(got, r) {
			t.Fatalf("%+v came back as %+v: %v", r, got, err)
		}
	})
}
