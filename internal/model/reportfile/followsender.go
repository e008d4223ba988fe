package reportfile

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"crest/internal/model/report"
)

// Rows with one reporter share a vote, and the all-clear of one closes the call of another. So a
// cell names the reporter only if it surely tells the sender from every other.

// readSender sets the reporter and the contact.
func (d *draft) readSender() {
	phone := d.readPhones()
	names := d.of(as(reporterField), asSender, asCaller)
	var contact string
	for _, e := range d.of(as(contactField)) {
		contact, e.taken = joinText(contact, ", ", written(e.Cell)), true
	}
	if number := firstNumber(contact); phone == "" && len(names) == 0 && phoneKey(number) != "" {
		phone = number
	}
	var named string
	for _, e := range names {
		// A phone tells callers apart better than a name, or the device that took the call.
		if named == "" && (phone == "" || e.rule.As == as(reporterField) && (e.rule.Exact || mayBeADevice(e.Text))) && e.namesSender() {
			named, e.taken = written(e.Cell), true
		}
	}
	d.readOtherPhones(named)
	d.Contact = joinText(d.Contact, ", ", contact)
	d.cells[phoneField].Text, d.cells[reporterField].Text = phone, named
	for _, e := range d.of(as(idField), as(phoneField), as(reporterField), asSender, asCaller) {
		if e.taken && rounded.MatchString(e.Text) {
			d.Rounded = fmt.Sprintf("a spreadsheet has rounded %.80q to %s, so rows cannot be told from those imported before: "+
				"import the file as it was before that, or leave the column out with --column %s=", e.Column, e.Text, flagFor(e.rule.As))
		}
	}
	switch {
	case rounded.MatchString(cmp.Or(named, phone)):
		d.caution("a spreadsheet has rounded the sender's number, so the row is its own reporter")
	case !d.isForOthers():
		d.Reporter = report.Plain(reporterOfCells(named, phone, d.Contact))
	}
}

// flagFor returns the field by which --column names a column of a role.
func flagFor(role Role) Role {
	if role == asSender || role == asCaller {
		return as(reporterField)
	}
	return role
}

// isForOthers reports whether the sender speaks for another household, as one volunteer may for many.
func (d *draft) isForOthers() bool {
	return slices.ContainsFunc(d.of(asForOthers), func(e *entry) bool {
		said, _ := answerOf(e.Text)
		e.taken = true
		return said != no
	})
}

func (e *entry) namesSender() bool {
	text := written(e.Cell)
	if e.rule.As == asCaller {
		return phoneKey(text) != "" || rounded.MatchString(text) || strings.Contains(text, "@")
	}
	isShared := ofCell().Role.in(text) || serviceNumber.MatchString(strings.ToLower(text))
	return e.rule.Exact || !isShared && (e.rule.Accounts || mayBeADevice(text))
}

// mayBeADevice is false for a name, for a team or a desk, and for a number too short to be one person's.
func mayBeADevice(cell string) bool {
	if phoneKey(firstNumber(cell)) != "" || rounded.MatchString(cell) || strings.Contains(cell, "@") {
		return true
	}
	return hasLetters(cell) && strings.ContainsAny(cell, "0123456789_") && !strings.Contains(cell, " ")
}

// readPhones keeps every number of the sender's in the contact, as written, and returns the first.
func (d *draft) readPhones() (phone string) {
	for _, e := range d.of(as(phoneField)) {
		text := strings.TrimSpace(written(e.Cell))
		if e.taken = true; noProperty.MatchString(text) {
			continue
		}
		if number := firstNumber(text); phone == "" || phoneKey(phone) == "" && phoneKey(number) != "" {
			phone = number
		}
		if !isNobody(text) {
			d.Contact = joinText(d.Contact, ", ", text)
		}
	}
	return phone
}

// readOtherPhones keeps a number that may be somebody else's only where the sender has none, under its column's name.
func (d *draft) readOtherPhones(sender string) {
	for _, e := range d.of(asOtherTel) {
		if d.Contact == "" && phoneKey(sender) != "" {
			d.Contact = sender
		}
		if text := written(e.Cell); d.Contact == "" && phoneKey(firstNumber(text)) != "" {
			d.Contact, e.taken = text+" ["+e.name()+"]", true
			d.caution("%.80q may not be the sender's own number, so it is kept as the contact, and makes no two rows one reporter; --column phone=NAME says that it is", e.Column)
		}
	}
}
