package redact

import (
	"errors"
	"strings"
	"testing"

	"crest/internal/base/knownbug"
)

func TestAViewerReadsNoAddressInAnOddForm(t *testing.T) {
	var wrong error
	if got := Text("Calle Esperanza. 45 atrapados"); strings.Contains(got, "45") {
		wrong = errors.New(got)
	}
	knownbug.Always(t, "viewer-reads-odd-address", wrong)
}
