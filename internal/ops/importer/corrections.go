package importer

import "strconv"

// originals finds the earlier row that a correction names. It holds only the rows that some correction may name.
type originals struct {
	named map[string]bool
	rows  map[originalKey]*item
}

// originalKey has a report's id, or its producer and seq.
type originalKey struct {
	reporter, id, producer string
	seq                    uint64
}

// link takes the rows in order. It makes a correction name its original by id,
// since a seq means nothing in another cloudlet's log.
func (o originals) link(it *item) {
	if len(o.named) == 0 {
		return
	}
	if it.CorrectsID != "" {
		it.original = o.rows[originalKey{reporter: it.Reporter, id: it.CorrectsID}]
	} else if it.original = o.rows[originalKey{reporter: it.Reporter, producer: it.Producer, seq: it.Corrects}]; it.original != nil {
		it.CorrectsID = it.original.ID
	}
	it.fate = &fate{}
	if o.named[it.ID] {
		o.rows[originalKey{reporter: it.Reporter, id: it.ID}] = it.clone()
	}
	if it.Seq != 0 && o.named[strconv.FormatUint(it.Seq, 10)] {
		o.rows[originalKey{reporter: it.Reporter, producer: it.Producer, seq: it.Seq}] = it.clone()
	}
}

// first returns the report that a chain of corrections starts at. Only its cloudlet can replace it.
func (it *item) first() *item {
	for it.original != nil {
		it = it.original
	}
	return it
}
