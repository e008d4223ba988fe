package intake

import (
	"net/http"
	"slices"
	"strings"
)

// A drill's pages stay in their browsers, and a reload or a button posts their words again. Once the drill's reports are gone, that would be a real plea.

// maxPlayed is how many of a form's latest texts are noted.
const maxPlayed = 4

var errDrillOver = refusal{http.StatusConflict, "the form's text was saved in a drill that has ended"}

func (f *filled) printOfText() string { return nameFrom("played", f.ID, f.Text) }

// notePlayed takes a form that has been saved.
func (h *handler) notePlayed(f *filled) {
	if !h.Rules().Settings.Drill || f.Text == "" || f.SaysNoDrill() {
		return
	}
	h.amend(f.ID, func(n *note) {
		if played := strings.Fields(n.Played); !slices.Contains(played, f.printOfText()) {
			n.Played = strings.Join(append(played[max(len(played)+1-maxPlayed, 0):], f.printOfText()), " ")
		}
	})
}

// repeatsADrill reports whether a form's text has stayed behind in an ended drill. Any other text is real, and so is one whose sender cannot be asked.
func (h *handler) repeatsADrill(f *filled) bool {
	if played := h.book.read(f.ID).Played; played == "" || !strings.Contains(played, f.printOfText()) || h.Rules().Settings.Drill || f.interrupted {
		return false
	}
	_, past, err := h.savedBy(f)
	return err == nil && past.versions == 0
}
