package report

import (
	"regexp"
	"strings"

	"github.com/gosimple/unidecode"
)

// NoDrill is what the form adds to the text of a sender who ticks that the emergency is real.
const NoDrill = "This is not a drill."

// noDrill has the form's five languages, without accents. The sender of a text message is told to reply with the one word.
var noDrill = regexp.MustCompile(`(?m)^\W*((yes|si|oui|wi)\W+)?(real|reel)\b|\b(` + strings.Join([]string{
	`(not|no|isn'?t|ain'?t)( part of| in)?( an?| the| your| this)? (drill|exercise|test|simulation)`,
	`(this is|it'?s|it is|is for)( an?)? real`, `real[- ](life |world )?emergency`, `no duff`,
	`no es( parte)?( un| una| el| del| de un)? (simulacro|ejercicio|prueba)`, `(es|emergencia) real`,
	`pas( un| d'| de l'| l'| partie de l')? ?exercice`, `(vraie urgence|urgence reelle)`,
	`pa( yon)? egzesis`, `khong (phai )?(la )?dien tap`,
}, "|") + `)\b`)

// unclaimed finds "real" where it claims nothing: right after a denial or a supposition, or as "very". Whatever else the text says still counts.
var unclaimed = regexp.MustCompile(`\b(` + strings.Join([]string{
	`(not|no|never|isn'?t|ain'?t|wasn'?t|if (this|it) (were|was|is)|in case of)( an?| the| any)? real[- ](life |world )?emergency`,
	`(if|pretend|pretending|imagine|nothing of|none of)( that)? (this is|it'?s|it is)( an?| for)? real`,
	`(no|si|nada) (es|fuera)( una emergencia)? real`, `(no hay|ninguna|sin) emergencia real`,
	`(pas|aucune)( une| de| d')? ?(vraie urgence|urgence reelle)`,
	`(is|'s|its) real (bad|big|close|cold|dark|deep|fast|hard|high|hot|loud|low|quick|scary|slow|strong|wet|windy)`,
	`a real (mess|nightmare|nuisance|pain|pity|shame)`,
}, "|") + `)\b`)

var spaces = regexp.MustCompile(`[^\S\n]+`)

// SaysNoDrill reports whether its sender says that the emergency is real. That means something only in a drill, and an actor who says it is believed too.
func (r *Report) SaysNoDrill() bool {
	text := spaces.ReplaceAllString(strings.ToLower(unidecode.Unidecode(r.Text)), " ")
	return noDrill.MatchString(text) && noDrill.MatchString(unclaimed.ReplaceAllString(text, "_"))
}
