package transfer

import (
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

func TestAnExportIsKnownHoweverAShellSavedIt(t *testing.T) {
	const line = `{"text":"Fire","crest_origin":{}}`
	wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(line + "\r\n")
	for _, file := range []string{wide, "nohup: ignoring input\n" + line} {
		var last string
		for lines := linesOf(strings.NewReader(file)); lines.Scan(); {
			last = lines.Text()
		}
		if !IsExport(strings.NewReader(file)) || last != line {
			t.Errorf("%q is no export, or ends in %q", file, last)
		}
	}
}
