package feature

import (
	"slices"
	"strings"
)

// Words that mark a name as a person's. Those that also go with places are left out: "Houma reports flooding".
var (
	offices = strings.Fields("pope ceo pdg president governor gov mayor minister senator spokesman spokeswoman " +
		"presidente presidenta vicepresidente gobernador gobernadora alcalde alcaldesa ministro ministra diputado diputada") //nolint:misspell // Spanish
	speechVerbs = strings.Fields("says said denies denied denounces announces announced warns warned urges urged blames tweeted " +
		"dice dijo afirma afirmo asegura aseguro niega nego denuncia denuncio declara declaro anuncia anuncio advierte advirtio")
)

// namesSpeaker reports whether a run with no facility in it is the person who is quoted.
func (r *reading) namesSpeaker(c candidate, afterNear bool) bool {
	first, before, after := &r.tokens[c.from], r.before(c.from), r.after(c.to-1)
	if first.tag || first.shape == lower || c.to > r.inBox {
		return false
	}
	switch {
	case before.own.text == "segun", before.own.text == "to" && r.before(c.from-1).own.text == "according":
		return true
	case afterNear, before.class == link, before.own.text == "to":
		return false
	case slices.Contains(offices, before.own.text), c.to-c.from > 1 && slices.Contains(offices, first.own.text):
		return true
	case slices.Contains(speechVerbs, after.own.text):
		return true
	case after.own.text == "reports":
		return slices.Contains([]string{"on", "from"}, r.after(c.to).own.text)
	case after != nobody:
		return false // "he said Cedar Heights is flooded"
	}
	// A post ends a quotation with a colon and a full name. A short one is likelier "Flooding: Cedar Heights".
	const quoteWords = 10
	signed := first.colon && c.to-c.from > 1 && c.from >= quoteWords && slices.ContainsFunc(r.tokens[:c.from], func(t token) bool { return t.tag })
	return signed || slices.Contains(speechVerbs, before.own.text)
}
