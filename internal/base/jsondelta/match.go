package jsondelta

import (
	"bytes"
	"slices"
)

// matcher says which item of the base each item of a container is made from. Any answer gives a right delta.
type matcher struct {
	old, fresh []item
	// identity is nil if items are matched by position. The item at i then comes from that at i-shift.
	identity func(item) []byte
	shift    int
	// positions gives that of the first old item with each identity. It is nil until one is needed.
	positions map[string]int
}

func newMatcher(old, fresh []item, bracket byte) matcher {
	m := matcher{old: old, fresh: fresh, identity: func(it item) []byte { return it.name }}
	if bracket == '{' || len(fresh) == 0 {
		return m
	}
	m.identity = func(it item) []byte { return identityOf(it.value) }
	if _, areNumbers := wholeNumber(fresh[0].value); areNumbers && len(old) == len(fresh) {
		m.identity = nil
		if len(old) > 1 && slices.EqualFunc(old[:len(old)-1], fresh[1:], func(a, b item) bool { return bytes.Equal(a.value, b.value) }) {
			m.shift = 1 // as in a list of the last few values
		}
	}
	return m
}

// find returns the position for the item at i, or -1. next is that after the last one found.
func (m *matcher) find(i, next int) int {
	const searched = 32
	if m.identity == nil {
		return max(i-m.shift, 0)
	}
	wanted := m.identity(m.fresh[i])
	if next < len(m.old) && bytes.Equal(m.identity(m.old[next]), wanted) {
		return next
	}
	if len(m.old) <= searched {
		return slices.IndexFunc(m.old, func(it item) bool { return bytes.Equal(m.identity(it), wanted) })
	}
	if m.positions == nil {
		m.positions = make(map[string]int, len(m.old))
		for at, it := range slices.Backward(m.old) {
			m.positions[string(m.identity(it))] = at
		}
	}
	if at, found := m.positions[string(wanted)]; found {
		return at
	}
	return -1
}

// identityOf returns an object's recordKey or first value, and any other value as it is.
func identityOf(value []byte) []byte {
	if !startsWith(value, '{') {
		return value
	}
	if key := recordKey(value); key != nil {
		return key
	}
	first, _ := outline{}.cutItem(value[1:], '{')
	return first.value
}

// recordKey returns the "id" of the object at the start of a text, if that is its first member or follows a number, together with
// the name of the next member, which tells sorts of record apart. Else it returns nil.
func recordKey(text []byte) []byte {
	const id = `"id":`
	if !startsWith(text, '{') || len(text) < 2 || text[1] != '"' {
		return nil
	}
	if text = text[1:]; !bytes.HasPrefix(text, []byte(id)) {
		text = bytes.TrimLeft(text[stringEnd(text, 0):], ":0123456789,")
	}
	if !bytes.HasPrefix(text, []byte(id)) {
		return nil
	}
	end := len(id) + outline{}.valueEnd(text[len(id):])
	if end+1 < len(text) && text[end] == ',' {
		end = stringEnd(text, end+1)
	}
	return text[:end]
}
