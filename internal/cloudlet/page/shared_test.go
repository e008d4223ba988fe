package page

import (
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"
)

// A browser offers what was typed in a text box to whoever uses it next. With "off", it would also forget the words on Back.
func TestNoBoxOffersWhatTheLastPersonTyped(t *testing.T) {
	for _, p := range []Page{Form{}, Receipt{Fields: Fields{ID: "a"}, AskWhere: true}} {
		w, boxes := httptest.NewRecorder(), 0
		Write(w, httptest.NewRequest(http.MethodGet, "/", nil), http.StatusOK, p, false)
		for _, input := range regexp.MustCompile(`<input[^>]*>`).FindAllString(w.Body.String(), -1) {
			if strings.Contains(input, "type=") {
				continue
			}
			if boxes++; !strings.Contains(input, `autocomplete="one-time-code"`) {
				t.Errorf("%T has %s", p, input)
			}
		}
		if boxes == 0 {
			t.Errorf("%T has no box for an address", p)
		}
	}
}
