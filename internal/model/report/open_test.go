package report

import (
	"bytes"
	"encoding/json"
	"errors"
	"testing"

	"crest/internal/base/knownbug"
)

func TestAnUnknownFieldsValueIsSaved(t *testing.T) {
	r, err := Parse([]byte(`{"text": "Trapped", "phone": "555 0100"}`))
	if err != nil {
		t.Fatal(err)
	}
	var wrong error
	if saved, _ := json.Marshal(r); !bytes.Contains(saved, []byte("555 0100")) {
		wrong = errors.New("the number is lost")
	}
	knownbug.Always(t, "unknown-fields-dropped-silently", wrong)
}
