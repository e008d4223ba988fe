package reportfile

import (
	"cmp"
	"net/netip"
	"regexp"
	"strings"
	"unicode"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/nyaruka/phonenumbers"

	"crest/internal/base/table"
)

var (
	// phoneNumber matches a cell that is a number, with any scheme, label or extension.
	phoneNumber = regexp.MustCompile(`^(?i)(?:[a-z]+: ?|'|=")?(\(?\+?[\d\p{Zs}\p{Pd}()./]{7,}?)(?:\.0)?"?(?:[ ,]*(?:x|ext\.?|#) ?\d+| ?\([\pL ]+\))?$`)
	extension   = regexp.MustCompile(`(?i)(?:x|ext\.?|#) ?(\d+)$`)
	// anyNumber finds a phone number among other words.
	anyNumber = regexp.MustCompile(`\(?\+?\d[\d\p{Zs}\p{Pd}().]{5,}\d`)
	// serviceNumber matches what stands for the phone of every call that an emergency line has passed on.
	serviceNumber = regexp.MustCompile(`^(e?[2-9][ -]?1[ -]?1|112|999)( \D+)?$`)
	// noProperty is what survey apps write where a device does not give its id or number.
	noProperty = regexp.MustCompile(`^\w+ not found$|^no \w+ property`)
)

// reporterOfCells gives all rows of one sender the same reporter, and none to a row whose
// sender is not known: taken for one reporter, all of those would share one vote.
func reporterOfCells(named, phone, contact string) string {
	trimmed := strings.TrimSpace(cmp.Or(named, phone, contact))
	switch key := phoneKey(trimmed); {
	case key != "":
		if parts := extension.FindStringSubmatch(trimmed); parts != nil { // A switchboard's rooms are different senders.
			return key + "x" + parts[1]
		}
		return key
	case named != "" && !isNobody(trimmed):
		return named
	case named == "" && isHandle(phone) && !serviceNumber.MatchString(strings.ToLower(phone)):
		return strings.ToLower(phone)
	}
	return ""
}

// firstNumber returns the first phone number in a cell that has more, or else the cell.
func firstNumber(cell string) string {
	if cell == "" || phoneKey(cell) != "" || isNobody(cell) || rounded.MatchString(cell) || strings.Contains(cell, "@") {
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

// isHandle knows what, though no phone number, tells a caller apart: an extension, an address or a code.
func isHandle(cell string) bool {
	return strings.ContainsAny(cell, "0123456789@") && !isNobody(cell)
}

var masked = regexp.MustCompile(`(?i)[x*#•]{3}`)

func isNobody(cell string) bool {
	words := table.Words(cell)
	digits := strings.TrimPrefix(strings.ReplaceAll(words, " ", ""), "1")
	return table.Missing(cell) || strings.Trim(words, "0 ") == "" || ofCell().Nobody.MatchString(words) || isFiller(digits) ||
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
	const longestKept = 64
	key, known := phoneKeys.Peek(cell)
	if !known {
		if key = readPhoneKey(cell); len(cell) <= longestKept {
			phoneKeys.Add(strings.Clone(cell), key)
		}
	}
	return key
}

// phoneKeys has the latest, since a row asks for each several times, and that is the dearest part of reading it.
var phoneKeys, _ = lru.New[string, string](1 << 10)

func readPhoneKey(cell string) string {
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
		national, possible := nationalNumber(digits)
		if !possible {
			break
		}
		digits = national
	}
	if isFiller(digits) {
		return ""
	}
	return digits
}

// nationalNumber takes a country's code off some digits. It spares the library those of North America, which need no tables.
func nationalNumber(digits string) (national string, possible bool) {
	if len(digits) == len("15045550100") && digits[0] == '1' && digits[1] >= '2' {
		return digits[1:], true
	}
	return nationalByTables(digits)
}

func nationalByTables(digits string) (national string, possible bool) {
	number, err := phonenumbers.Parse("+"+digits, "")
	if err != nil || phonenumbers.IsPossibleNumberWithReason(number) != phonenumbers.IS_POSSIBLE {
		return "", false
	}
	return strings.TrimLeft(phonenumbers.GetNationalSignificantNumber(number), "0"), true
}
