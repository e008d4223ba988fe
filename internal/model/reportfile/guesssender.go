package reportfile

import (
	"regexp"
	"slices"
	"strings"

	"crest/internal/base/table"
)

var (
	// writtenAsTicket matches a number that starts with a year.
	writtenAsTicket = regexp.MustCompile(`^20\d\d[ ./-]\d+([ ./-]\d+)*$|^\d\d-(0\d|1[012])-\d{3,}$`)
	// writtenAsPhone matches a number with a country's code, or in groups as no ticket's number has them.
	writtenAsPhone = regexp.MustCompile(`\+|\(|^\d{2,5}([ .-]\d{2,4}){2,}$`)
	// appsNote matches what a survey app records by itself.
	appsNote = regexp.MustCompile(`(?i)^(_.*|meta\W.*|start|end|today|deviceid|simserial|subscriberid|username|audit|submissiondate)$`)
	// onlyAPhone matches the "address" of a phone's own export.
	onlyAPhone = regexp.MustCompile(`^\+?[\d ()-]{7,}$`)
)

func mayBePhone(cell string) bool {
	isDate := len(cell) <= len("13.01.2027") && numericDate.MatchString(cell)
	return phoneKey(cell) != "" && !writtenAsTicket.MatchString(cell) && !isDate
}

func isSurelyPhone(cell string) bool { return mayBePhone(cell) && writtenAsPhone.MatchString(cell) }

// guessSender tells the columns that say who wrote from those that only look so.
func (g *guesser) guessSender() {
	n := ofName()
	if !g.decided(idField) {
		g.guessIDs()
	}
	for _, c := range g.with(as(phoneField)) {
		if !g.decided(phoneField) && !g.isSendersPhone(c) {
			c.As = asOtherTel
		}
	}
	for _, c := range g.with(as(placeField)) {
		if !g.decided(phoneField, placeField) && c.most(onlyAPhone.MatchString) && c.most(mayBePhone) {
			c.As = as(phoneField)
		}
	}
	for _, c := range g.with(as(reporterField)) {
		switch {
		case g.decided(reporterField):
			c.Exact = true
		case c.named(n.Taker), g.survey && c.named(n.Surveyor), c.named(n.Staff), c.named(n.SomebodyElse):
			c.As = asName
		case c.named(n.Person):
			c.As = asCaller
		case c.words != "reporter":
			c.As = asSender
		}
		isAPIsName := (c.Name == fieldNames[reporterField] || g.verbatim && c.words != "from") && !c.any(isWrittenAsName)
		c.Accounts = (c.named(n.Account) || isAPIsName) && !c.Exact && (c.As == asSender || c.As == as(reporterField))
	}
	for _, c := range g.with(asForOthers) {
		if !c.most(isTick) {
			c.As = asName
		}
	}
}

// dropSharedPhones keeps a number that all rows have, such as the hotline's own, from being anybody's contact.
func (g *guesser) dropSharedPhones() {
	others := g.filledWith(asOtherTel)
	for _, c := range others {
		// The more a column's numbers vary, the likelier they are the senders'.
		if c.heading.Fit -= len(c.values) * byCells / maxValues; len(c.values) > 1 || c.filled < 2 {
			continue
		}
		c.As = asDetail
		for _, sender := range g.with(asSender, asCaller, as(reporterField)) {
			if sender.share(isPhone) == 1 && !g.has(as(phoneField)) && sender.also == nil {
				sender.also = []Role{as(contactField)}
			}
		}
	}
}

// hasLostItsPlus knows a column of phone numbers that a spreadsheet has left as bare digits, by its having done so to the senders' too.
func (g *guesser) hasLostItsPlus(c *candidate) bool {
	isBare := func(c *candidate) bool {
		return c.most(func(cell string) bool { return bareInternational.MatchString(cell) && mayBePhone(cell) })
	}
	return isBare(c) && slices.ContainsFunc(g.filledWith(asSender, asCaller, as(reporterField)), isBare)
}

var bareInternational = regexp.MustCompile(`^\d{11,13}$`)

func isWrittenAsName(cell string) bool { return !hasDigits(cell) && cell != strings.ToLower(cell) }

// guessCounts finds the parts of an address by their standing beside its street, and the numbers that only count the lines.
func (g *guesser) guessCounts() {
	for i, c := range g.columns {
		isStreet := func(at int) bool {
			return at >= 0 && at < len(g.columns) && g.columns[at].As == asStreet && !g.columns[at].most(houseAddress.MatchString)
		}
		isBare := c.As == asDetail && table.Words(c.title) == "" || c.As == as(idField) && c.named(ofName().BareNumber) && !g.decided(idField)
		besideStreet := isStreet(i+1) || isStreet(i+2) && g.columns[i+1].holdsSides() || isStreet(i-1) || g.verbatim && g.has(asStreet)
		switch {
		case c.countsLines():
			if c.As == asDetail && i == 0 && c.filled == g.profile.rows {
				c.As = asStatus
			}
		case c.holdsSides() && (isStreet(i+1) || isStreet(i-1)) && !g.has(asStreetSide):
			c.As = asStreetSide
		case c.As == asDetail && isStreet(i-1) && c.most(isStreetType):
			c.As = asStreetType
		case (isBare && besideStreet || c.As == asDetail && isStreet(i+1) && c.named(houseWord)) && c.most(flatNumber.MatchString) && !g.has(asHouseNumber):
			c.As = asHouseNumber
		}
	}
}

func (c *candidate) holdsSides() bool {
	return (c.As == asDetail || c.As == asDirection || c.As == asStreetSide) && c.share(compassPoint.MatchString) == 1
}

func isStreetType(cell string) bool {
	return !strings.Contains(cell, " ") && ofCell().Address.in("1 Main "+cell)
}

var compassPoint = regexp.MustCompile(`^(?i)([ns][ew]?|[ew]|north|south|east|west)\.?$`)

var houseWord = pattern{regexp.MustCompile(`^(house|address|civic|door)\b`)}

// countsLines knows a column that goes up in ones, from one or two.
func (c *candidate) countsLines() bool {
	var start float64
	for i, v := range c.values {
		n, isNumber := table.Number(v.Text)
		if i == 0 {
			start = n
		}
		if !isNumber || n != start+float64(i) || c.counts[v.Text] > 1 {
			return false
		}
	}
	return len(c.values) > 0 && start <= 2
}

func (g *guesser) guessIDs() {
	const remedy = "if it is none, add --column id= and, for a phone, --column phone=%.80[1]q; otherwise add --column id=%.80[1]q"
	phoneIsKnown := g.decided(phoneField) || len(g.with(as(phoneField))) > 0
	phoneInContact := slices.ContainsFunc(g.with(as(contactField)), func(c *candidate) bool { return c.any(isPhone) })
	for i, c := range g.with(as(idField)) {
		other := roleOfName(c.title, false)
		switch byChance := c.named(ofName().NotAnID) || other == asHouseNumber || other == asFlat; {
		case byChance && i > 0:
			c.As = other
		case byChance:
			c.doubtf("%.80[1]q may not be the id: "+remedy, c.Name)
		case !c.named(ofName().BareNumber) || phoneIsKnown || !c.any(mayBePhone):
		case phoneInContact && !c.any(func(cell string) bool { return strings.ContainsAny(cell, "+(") }):
		case c.any(isSurelyPhone):
			c.As = as(phoneField)
		default:
			c.doubtf("%.80[1]q may hold the sender's phone number or the row's: say which with --column phone=%.80[1]q or --column id=%.80[1]q", c.Name)
		}
	}
}

func (g *guesser) isSendersPhone(c *candidate) bool {
	if g.survey && c.named(ofName().Surveyor) && !g.isAnswered(c) {
		return false
	}
	// A survey's group says nothing of whose phone it is, unless it names them.
	slash := strings.LastIndexByte(c.title, '/') + 1
	return namesCallersPhone(c.words) || namesCallersPhone(table.Words(c.title[slash:])) && !isOthers(table.AllWords(c.title[:slash]))
}

// isOthers reports whether words name somebody who is not the sender.
func isOthers(words string) bool {
	return ofName().SomebodyElse.MatchString(words) || ofName().Staff.MatchString(words)
}

func namesCallersPhone(words string) bool {
	n := ofName()
	return n.CallersPhone.MatchString(n.PhoneClause.ReplaceAllString(words, "")) && !n.SomebodyElse.MatchString(words)
}

// isAnswered reports whether a survey's column follows one that people answer. The app's own columns stand together.
func (g *guesser) isAnswered(c *candidate) bool {
	i := slices.Index(g.columns, c)
	if g.verbatim || i < 1 || appsNote.MatchString(c.Name) || appsNote.MatchString(g.columns[i-1].Name) {
		return false
	}
	return i+1 == len(g.columns) || strings.HasPrefix(g.columns[i+1].Name, "_") || !appsNote.MatchString(g.columns[i+1].Name)
}
