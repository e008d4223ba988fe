package reportfile

import (
	"net/netip"
	"regexp"
	"strings"

	"github.com/nyaruka/phonenumbers"

	"crest/internal/base/table"
)

var (
	// phoneNumber matches a cell that is a number, with any scheme, label or extension.
	phoneNumber = regexp.MustCompile(`^(?i)(?:[a-z]+: ?|'|=")?(\(?\+?[\d\p{Zs}\p{Pd}()./]{7,}?)(?:\.0)?"?(?:[ ,]*(?:x|ext\.?|#) ?\d+| ?\([\pL ]+\))?$`)
	// nobody matches the words of a cell that stands in for a caller who is not known.
	nobody = regexp.MustCompile(`^(the )?((caller|number|name|id|user|call|phone|numero|appel|llamada) )*` +
		`(withheld|private|blocked|restricted|unknown|unk|anon|anonymous( ?user)?|unavailable|hidden|redacted|suppressed|refused|declined|guest|none|nil|n a|tbd|` +
		`out of area|walk in|(not|no) \pL+( \pL+)*|\pL+ not found|` +
		`anonim[oa]|desconocid[oa]|privad[oa]|ocult[oa]|restringid[oa]|sin \pL+|anonyme?|inconnue?|masque|prive|cache|enkoni)` +
		`( (caller|number|name|id|user|call|phone))*$`)
	// serviceNumber matches what stands for the phone of every call that an emergency line has passed on.
	serviceNumber = regexp.MustCompile(`^(e?[2-9][ -]?1[ -]?1|112|999)( \D+)?$`)
	// noProperty is what survey apps write where a device does not give its id or number.
	noProperty = regexp.MustCompile(`^\w+ not found$|^no \w+ property`)
)

// setReporter gives all rows of one sender the same reporter, and none to a row whose
// sender is not known: taken for one reporter, all of those would share one vote.
func (r *Row) setReporter(cells []table.Cell) {
	phone, named := strings.TrimSpace(cells[phoneField].Text), strings.TrimSpace(cells[reporterField].Text)
	if noProperty.MatchString(phone) {
		phone = ""
	}
	if table.Missing(r.Contact) {
		r.Contact = ""
	}
	fromPhone := phoneKey(phone)
	if fromPhone != "" {
		r.Contact = joinText(phone, ", ", r.Contact)
	}
	switch key := phoneKey(named); {
	case rounded.MatchString(phone), phone == "" && rounded.MatchString(named):
		r.Reporter = ""
		r.caution("a spreadsheet has rounded the sender's number, so the row is its own reporter")
	case phone != "" && (named == "" || !strings.EqualFold(cells[reporterField].Column, "reporter")):
		// A phone tells callers apart better than a name, or the device that took the call.
		r.Reporter = fromPhone
		if fromPhone == "" && isHandle(phone) {
			r.Reporter = strings.ToLower(phone)
		}
	case named == "":
		r.Reporter = phoneKey(r.Contact)
	case key != "":
		r.Reporter = key
	case isNobody(named):
		r.Reporter = ""
	}
}

// isHandle knows what, though no phone number, tells a caller apart: an extension, an address or a code.
func isHandle(cell string) bool {
	return strings.ContainsAny(cell, "0123456789@") && !isNobody(cell)
}

var masked = regexp.MustCompile(`(?i)[x*#•]{3}`)

func isNobody(cell string) bool {
	words := table.Words(cell)
	digits := strings.TrimPrefix(strings.ReplaceAll(words, " ", ""), "1")
	return table.Missing(cell) || strings.Trim(words, "0 ") == "" || nobody.MatchString(words) || isFiller(digits) ||
		masked.MatchString(cell) && strings.Trim(words, "x0123456789 ") == ""
}

const shortestPhone, longestPhone = 7, 17

// isFiller knows what is typed where a number is required, and what networks send for a hidden one.
func isFiller(digits string) bool {
	switch digits {
	case "234567890", "1234567890", "266696687", "7378742833", "2562533", "8656696", "86282452253":
		return true
	}
	return len(digits) >= shortestPhone && strings.Trim(digits, digits[:1]) == ""
}

// mobileMark matches the digit that only callers from abroad put before a mobile number of Mexico or Argentina.
var mobileMark = regexp.MustCompile(`^(?:(52)1|(54)9)(\d{10})$`)

// phoneKey returns the digits that all ways of writing a phone number share, or "" if
// the cell is none. They are its national number, since a file seldom says which country it is from.
func phoneKey(cell string) string {
	parts := phoneNumber.FindStringSubmatch(cell)
	if parts == nil {
		return ""
	}
	if _, err := netip.ParseAddr(cell); err == nil {
		return ""
	}
	written := phonenumbers.NormalizeDigitsOnly(strings.Replace(parts[1], "(0)", "", 1))
	if len(written) < shortestPhone || len(written) > longestPhone {
		return ""
	}
	// Without a sign of it, a number this long may still start with its country's code.
	const longestNational = 10
	abroad := strings.Contains(parts[1], "+") || strings.HasPrefix(written, "00")
	if rest, ok := strings.CutPrefix(written, "011"); ok && len(rest) > longestNational {
		written = rest
	}
	digits := mobileMark.ReplaceAllString(strings.TrimLeft(written, "0"), "$1$2$3")
	for ; abroad || len(digits) > longestNational; abroad = false {
		number, err := phonenumbers.Parse("+"+digits, "")
		if err != nil || phonenumbers.IsPossibleNumberWithReason(number) != phonenumbers.IS_POSSIBLE {
			break
		}
		digits = strings.TrimLeft(phonenumbers.GetNationalSignificantNumber(number), "0")
	}
	if isFiller(digits) {
		return ""
	}
	return digits
}
