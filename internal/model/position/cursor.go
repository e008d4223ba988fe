package position

import "strings"

// cursor reads a text from left to right. A copy marks a place to go back to.
type cursor struct {
	text string
	i    int
}

func (c *cursor) rest() string { return c.text[c.i:] }

// peek returns the byte n places on, or 0 beyond either end.
func (c *cursor) peek(n int) byte {
	if i := c.i + n; 0 <= i && i < len(c.text) {
		return c.text[i]
	}
	return 0
}

// take passes the first of the options that comes next, in either case. They are
// given in lower case, and one that ends in a letter must end a word.
func (c *cursor) take(options ...string) bool {
	rest, first := c.rest(), lower(c.peek(0))
	for _, o := range options {
		if n := len(o); o[0] == first && len(rest) >= n && strings.EqualFold(rest[:n], o) && (!isLetter(o[n-1]) || !isLetter(c.peek(n))) {
			c.i += n
			return true
		}
	}
	return false
}

// maxGap keeps the time to search a text in proportion to its length.
const maxGap = 8

// skip passes a few bytes of set and no-break spaces.
func (c *cursor) skip(set string) {
	start := c.i
	for c.i < min(len(c.text), start+maxGap) {
		if b := c.text[c.i]; strings.IndexByte(set, b) >= 0 {
			c.i++
		} else if b < 0x80 || !c.take("\u00a0", "\u202f", "\u200e", "\u200f") {
			break
		}
	}
}

func (c *cursor) while(is func(byte) bool) string {
	start := c.i
	for is(c.peek(0)) {
		c.i++
	}
	return c.text[start:c.i]
}

func (c *cursor) digits() string { return c.while(isDigit) }

// atEnd reports whether no word or number goes on here.
func (c *cursor) atEnd() bool {
	b := c.peek(0)
	return !isAlphanumeric(b) && b != '%' && (b != '.' || !isDigit(c.peek(1)))
}

func isDigit(b byte) bool        { return '0' <= b && b <= '9' }
func isLetter(b byte) bool       { return 'a' <= b|0x20 && b|0x20 <= 'z' }
func isAlphanumeric(b byte) bool { return isDigit(b) || isLetter(b) }

func lower(b byte) byte {
	if isLetter(b) {
		return b | 0x20
	}
	return b
}

// atoi returns the value of at most 18 digits.
func atoi(digits string) (n int64) {
	for _, b := range []byte(digits) {
		n = 10*n + int64(b-'0')
	}
	return n
}
