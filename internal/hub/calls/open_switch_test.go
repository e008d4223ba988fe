package calls

import (
	"errors"
	"fmt"
	"testing"

	"crest/internal/base/knownbug"
	"crest/internal/model/call"
)

func TestAProgramThatChangesItsNameDecidesAfterARestore(t *testing.T) {
	r, named := &Register{}, &row{ID: "C-p1-1", Version: 2, Retold: 1}
	isRefused := func(by string) bool { return r.mayBeOfLostHistory(named, &call.Decision{Seen: 2, By: by}) }
	if !isRefused("ana") || isRefused("ana") {
		t.Fatal("an author must be asked just once to read the row again")
	}
	wrong := errors.New("ten tries with the row's version are refused")
	for try := range 10 {
		if !isRefused(fmt.Sprint("job ", try)) {
			wrong = nil
		}
	}
	knownbug.Always(t, "restore-refuses-each-new-author", wrong)
}
