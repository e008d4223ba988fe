package reportfile

import (
	"regexp"
	"slices"
	"strings"

	"crest/internal/base/table"
	"crest/internal/model/report"
)

// answer is what a cell says to a question of yes or no.
type answer int

const (
	unclear answer = iota
	no
	yes
)

var (
	yesSigns = strings.Fields("1 -1 ✓ ✔ ☑ ✅ ☒ √")
	noSigns  = strings.Fields("0 ☐")
)

// answerOf also returns what follows a yes, as in "Yes - 2 people". A no with a remark is unclear.
func answerOf(cell string) (said answer, remark string) {
	if table.Missing(cell) {
		return no, ""
	}
	first, remark := strings.TrimSpace(cell), ""
	if end := strings.IndexAny(first, " ,;:("); end > 0 {
		first, remark = first[:end], strings.Trim(first[end:], " ,;:-–—()")
	}
	first = strings.TrimSuffix(strings.TrimRight(first, ".!\uFE0F"), ".0")
	switch {
	case slices.Contains(yesSigns, first), ofCell().Yes.in(first):
		return yes, remark
	case isNo(first) && remark == "":
		return no, ""
	}
	return unclear, ""
}

func isNo(word string) bool { return slices.Contains(noSigns, word) || ofCell().No.in(word) }

var (
	// noThenRemark splits a no from what follows it after a stop.
	noThenRemark = regexp.MustCompile(`^(\pL+) *(?:[,;:.(/|–—]| -|- )(.*)$`)
	// laterClauses matches what follows an answer's first stop, which its first words do not deny.
	laterClauses = regexp.MustCompile(`([,;:.–—]| -|- ).+`)
)

// answerToDanger is answerOf for a question that people answer in their own words.
func answerToDanger(cell string) (said answer, remark string) {
	if said, remark = answerOf(cell); said != unclear {
		return said, remark
	}
	if strings.Contains(cell, "?") {
		return unclear, ""
	}
	if ofCell().Denial.in(cell) {
		return no, ""
	}
	parts := noThenRemark.FindStringSubmatch(strings.TrimSpace(cell))
	if parts == nil || !isNo(parts[1]) {
		return unclear, ""
	}
	remark = strings.Trim(parts[2], " ()")
	switch says := ofCell(); {
	case isNo(remark), says.Denial.in(remark):
		return no, ""
	case says.Reservation.in(remark), says.Peril.in(remark) && !says.Negated.in(remark):
		return unclear, ""
	}
	return no, remark
}

// tellsOfHarm reads the answer to a question whose role is asHarm, asUrgent or asSafe.
func tellsOfHarm(answer string, question Role) bool {
	said, remark := answerToDanger(answer)
	says := ofCell()
	perilFollows := says.Peril.in(laterClauses.FindString(answer))
	switch count, isCount := table.Number(answer); {
	case table.Missing(answer):
		return false
	case question == asSafe && said == yes:
		return says.Reservation.in(remark) && says.Peril.in(answer)
	case question == asSafe:
		deniesSafety := says.Unsafe.in(answer) || says.Peril.in(answer)
		return said == no || perilFollows || deniesSafety && !says.NoHarm.in(answer)
	case question == asUrgent, said == yes:
		return said == yes
	case isCount:
		return count > 0
	}
	return said == unclear && (perilFollows || !says.Harmless.in(answer))
}

// pleads reports whether an answer's own words are a call, whatever yes or no they begin with.
func (b builder) pleads(answer string) bool {
	said, remark := answerToDanger(answer)
	if said == unclear {
		return !ofCell().Harmless.in(answer) && b.isCall(answer)
	}
	// "We are all inside" is a plea only without the answer that it follows.
	return remark != "" && b.isCall("Nobody is hurt, "+remark)
}

// isStrayCall reports whether a cell that may be about anything is a call for help. The reader takes many a
// few words, such as "Two adults", for one when nothing else is said. So those must name a peril, or a kind of trouble.
func (b builder) isStrayCall(cell string) bool {
	switch {
	case !hasLetters(cell):
		return false
	case !isShort(cell), namesPeril(cell):
		return b.isCall(cell)
	}
	alone := b.sense(&report.Report{Text: cell})
	mayBeAMisspeltName := !strings.Contains(cell, " ") && !alone.Grave
	return alone.Call && alone.HasKind && !mayBeAMisspeltName && !ofCell().Address.in(cell)
}

func namesPeril(cell string) bool {
	words := table.Words(cell)
	return ofCell().Peril.MatchString(words) || ofName().Danger.MatchString(words) || ofName().Harm.MatchString(words)
}

// mayNotGoUnread is isStrayCall for a sheet that may be a legend or a list of choices, which have few words.
func (b builder) mayNotGoUnread(cell string) bool {
	const longestLabel = 5
	if isShort(cell) {
		return false
	}
	alone := b.sense(&report.Report{Text: cell})
	return alone.Call && (len(strings.Fields(cell)) > longestLabel || namesPeril(cell) || alone.Hurt)
}
