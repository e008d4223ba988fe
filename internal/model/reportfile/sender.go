package reportfile

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"crest/internal/base/table"
)

// Rows with one reporter share a vote, and the all-clear of one closes the call of another. So a
// cell names the reporter only if it surely tells the sender from every other.

var (
	// bareNumber matches a column that may as well hold the sender's number as the row's.
	bareNumber = regexp.MustCompile(`^(number|no|num|numero)$`)
	// callersPhone matches a column whose name gives the phone no owner but the sender.
	callersPhone = regexp.MustCompile(`^((` + phoneWords + `|` + senderWords + `)( |$))+$`)
	// phoneClause matches the rest of a name that says how to write the number, or what it is for.
	phoneClause = regexp.MustCompile(`\b(where|which|that|so|we|on|at|with|without|incl(ude|uding)?|in case|digits|numbers only|format|e g|example|area code|country code|for (follow|updates|us|contact|call)\w*|donde|con|avec)\b.*`)
	// somebody matches a word for a person or a body.
	somebody = regexp.MustCompile(`\b(` + senderWords + `|` + othersWords + `)s?\b`)
	// somebodyElse matches one who is not the sender.
	somebodyElse = regexp.MustCompile(`\b(` + othersWords + `)s?\b`)
	// takerColumn matches who took the report down, or on what.
	takerColumn = regexp.MustCompile(`\b(device ?id|device|imei|submitt(ed ?by|er ?(id|name)))$`)
	// surveyorColumn matches what a survey app notes of the person who fills it in.
	surveyorColumn = regexp.MustCompile(`^(meta )?(username|phonenumber)$`)
	// personColumn matches a column for a name or a role, which many senders may share.
	personColumn = regexp.MustCompile(`\b(reported ?by|caller)$`)
	// role matches the words of a cell that says what the sender is, not who.
	role = regexp.MustCompile(`^((a|an|the|local|concerned|general|private|un|una) )*(member of (the )?)?(resident|citizen|public|community|neighbou?r|family|relative|friend|self|victim|survivor|` +
		`witness|bystander|passer ?by|owner|homeowner|tenant|occupant|parent|mother|father|son|daughter|spouse|wife|husband|driver|visitor|evacuee|caller|customer|other|` +
		`volunteer|staff|police|officer|responder|dispatch(er)?|operator|admin|system|web|sms|app|hotline|` +
		`residente|ciudadan[oa]|vecin[oa]|familiar|testigo|voluntari[oa]|habitant|citoyen|voisin|temoin|benevole)s?( (member|officer|user))?$`)
	// anyNumber finds a phone number among other words.
	anyNumber = regexp.MustCompile(`\(?\+?\d[\d\p{Zs}\p{Pd}().]{5,}\d`)
)

const (
	phoneWords = `phone|phonenumber|telephone|telefono|tel|mobile|cell|cellphone|celular|whatsapp|msisdn|number|no|num|numero|id|callback|call|back|` +
		`contact|contacto|contactnumber|callbacknumber|callerid|callernumber|home|primary|main|best|alternate|alternative|secondary|other|` +
		`what|is|the|a|s|of|to|or|de|del|su|votre|you|your|reach|enter|please|optional|required|if|any|info|details|data|group|incident|report|case|request|\d+|` +
		`day|daytime|evening|night|preferred|personal|current|good|provide|give|us`
	othersWords = `crew|team|unit|responder|officer|dispatch(er)?|volunteer|assigned|station|shelter|hospital|utility|neighbou?r|relative|friend|kin|someone|somebody|else|owner|landlord|they|them|their`
	senderWords = `caller|sender|from|reporter|requester|requestor|respondent|submitter|complainant|resident|citizen|customer|client|user|author|household|family|victim|remitente`
)

// chooseSender fills the id, the reporter, the phone and the contact.
func (c *choice) chooseSender() {
	phones := c.offered[phoneField].All()
	id := c.offered[idField]
	if number := c.phoneAmongIDs(); number != nil {
		phones = append(phones, *number)
		others := slices.DeleteFunc(id.All(), func(cell table.Cell) bool { return cell.Column == number.Column })
		id = append(others, table.Cell{})[0]
	}
	c.take(idField, id)
	for _, cell := range c.offered[contactField].All() {
		c.join(contactField, ", ", cell)
	}
	c.choosePhone(phones)
	for _, cell := range c.offered[reporterField].All() {
		cell.Text = written(cell)
		yieldsToPhone := c.cells[phoneField].Text != "" && !strings.EqualFold(cell.Column, "reporter")
		if yieldsToPhone {
			if key := phoneKey(cell.Text); key != "" && key != phoneKey(c.cells[phoneField].Text) {
				c.join(contactField, ", ", cell)
			}
			continue
		}
		if c.namesSender(cell) {
			c.take(reporterField, cell)
			return
		}
		if c.cells[phoneField].Text == "" && !isNobody(cell.Text) {
			c.caution("%.80q may be the same for different senders, so it makes no two rows one reporter; --column reporter=NAME says that it does", cell.Column)
		}
	}
}

// phoneAmongIDs returns the cell of a column such as "Number" if it holds a phone's number.
func (c *choice) phoneAmongIDs() *table.Cell {
	for _, cell := range c.offered[idField].All() {
		if !c.named(idField, cell, bareNumber) || c.decided[phoneField] || c.offered[phoneField].Column != "" {
			continue
		}
		switch {
		case phoneKey(cell.Text) == "", writtenAsTicket.MatchString(cell.Text), c.contactHasPhone(cell):
		case writtenAsPhone.MatchString(cell.Text):
			return &cell
		default:
			c.idOrPhone(cell)
		}
	}
	return nil
}

// contactHasPhone reports whether the sender's number is in the contact's column, and so not in the given cell.
func (c *choice) contactHasPhone(number table.Cell) bool {
	const shortestWithArea = 9
	contact := c.offered[contactField]
	if contact.Column == "" || strings.ContainsAny(number.Text, "+(") {
		return false
	}
	return phoneKey(firstNumber(contact.Text)) != "" || !contact.Filled() && len(phoneKey(number.Text)) < shortestWithArea
}

// writtenAsTicket matches a number that starts with a year.
var writtenAsTicket = regexp.MustCompile(`^20\d\d[ ./-]\d+([ ./-]\d+)*$|^\d\d-(0\d|1[012])-\d{3,}$`)

// writtenAsPhone matches a number with a country's code, or in groups as no ticket's number has them.
var writtenAsPhone = regexp.MustCompile(`\+|\(|^\d{2,4}([ .-]\d{2,4}){2,}$`)

// choosePhone keeps every number of the sender's in the contact, as written. One that may be
// somebody else's is kept only where there is no other, under its column's name.
func (c *choice) choosePhone(phones []table.Cell) {
	var contact string
	var others []table.Cell
	for _, cell := range phones {
		text := strings.TrimSpace(written(cell))
		switch {
		case !c.isSendersPhone(cell):
			others = append(others, cell)
			continue
		case !c.cells[phoneField].Filled() || phoneKey(c.cells[phoneField].Text) == "" && firstNumber(text) != text:
			c.cells[phoneField] = table.Cell{Text: firstNumber(text), Column: cell.Column}
		}
		if c.use(phoneField, cell); !isNobody(text) && !noProperty.MatchString(text) {
			contact = joinText(contact, ", ", text)
		}
	}
	for _, cell := range others {
		if text := written(cell); contact == "" && phoneKey(firstNumber(text)) != "" {
			contact = text + " [" + cell.Column + "]"
			c.use(contactField, cell)
			c.caution("%.80q may not be the sender's own number, so it is kept as the contact, and makes no two rows one reporter; --column phone=NAME says that it is", cell.Column)
		}
	}
	own := firstNumber(c.cells[contactField].Text)
	if c.cells[phoneField].Text == "" && phoneKey(own) != "" && !c.offered[reporterField].Filled() {
		c.cells[phoneField].Text = own
	}
	c.cells[contactField].Text = joinText(contact, ", ", c.cells[contactField].Text)
}

func (c *choice) isSendersPhone(cell table.Cell) bool {
	if c.survey && c.named(phoneField, cell, surveyorColumn) && !c.isQuestion(cell.Column) {
		return false
	}
	// A survey's group says nothing of whose phone it is.
	withoutGroup := cell.Column[strings.LastIndexByte(cell.Column, '/')+1:]
	return c.decided[phoneField] || namesCallersPhone(cell.Words()) || namesCallersPhone(table.Words(withoutGroup))
}

func namesCallersPhone(words string) bool {
	return callersPhone.MatchString(phoneClause.ReplaceAllString(words, "")) && !somebodyElse.MatchString(words)
}

// appsNote matches what a survey app records by itself.
var appsNote = regexp.MustCompile(`(?i)^(_.*|meta\W.*|start|end|today|deviceid|simserial|subscriberid|username|audit|submissiondate)$`)

// isQuestion reports whether a survey's column follows one that people answer. The app's own columns stand together.
func (c *choice) isQuestion(column string) bool {
	i := slices.Index(c.names, column)
	if c.verbatim || i < 1 || appsNote.MatchString(column) {
		return false
	}
	next := append(slices.Clip(c.names), "")[i+1]
	return !appsNote.MatchString(c.names[i-1]) && (strings.HasPrefix(next, "_") || !appsNote.MatchString(next))
}

// firstNumber returns the first phone number in a cell that has more, or else the cell.
func firstNumber(cell string) string {
	if phoneKey(cell) != "" || isNobody(cell) || rounded.MatchString(cell) || strings.Contains(cell, "@") {
		return cell
	}
	visible := strings.Map(func(r rune) rune {
		if unicode.Is(unicode.Cf, r) {
			return -1
		}
		return r
	}, cell)
	if number := anyNumber.FindString(visible); phoneKey(number) != "" {
		return number
	}
	return cell
}

func (c *choice) namesSender(cell table.Cell) bool {
	text := written(cell)
	switch {
	case c.decided[reporterField]:
		return true
	case c.named(reporterField, cell, takerColumn), c.survey && c.named(reporterField, cell, surveyorColumn):
		return false
	case c.named(reporterField, cell, personColumn):
		return phoneKey(text) != "" || rounded.MatchString(text) || strings.Contains(text, "@")
	}
	return !role.MatchString(table.Words(text))
}

func (c *choice) idOrPhone(cell table.Cell) {
	c.ambiguous = fmt.Errorf("%.80[1]q may hold the sender's phone number or the row's: say which with --column phone=%.80[1]q or --column id=%.80[1]q", cell.Column)
}
