package feature

// isLabel reports whether a run with no facility in it names a form's field: "Caller Remark: no word since Monday".
// Every report of that form has it, so as a name it would join them all. A text may also begin with its
// town and a colon, so there it is a label only if the report gives its place apart.
func (r *reading) isLabel(c candidate, afterNear bool) bool {
	first := &r.tokens[c.from]
	if c.to >= r.inBox || !r.tokens[c.to].colon || first.tag || afterNear {
		return false
	}
	if c.from == 0 {
		return r.inBox < len(r.tokens)
	}
	return first.gap >= comma && !first.colon && (first.initial || r.inBox < len(r.tokens))
}
