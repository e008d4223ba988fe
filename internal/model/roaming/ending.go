package roaming

import (
	"math"
	"time"

	"crest/internal/base/wire"
	"crest/internal/model/report"
	"crest/internal/model/rules"
)

// A report may also be at a cloudlet that its correction's cloudlet knows nothing of: it was sent
// there too, or carried there. So the hub passes word of each replaced report to the whole fleet.

// EndingsAtOnce is how many a link carries in an epoch, each way.
const EndingsAtOnce = 48

// EndingsMatterFor returns how long a copy of a replaced report may go on counting: two windows, if it is carried.
func EndingsMatterFor(settings rules.Settings) time.Duration {
	if settings.Window == rules.WindowAll {
		return math.MaxInt64
	}
	return 2 * time.Duration(settings.Window) * settings.Epoch()
}

// Ending says that a report has been replaced in a log that has it. It takes about 40 bytes.
type Ending struct {
	Report Name
	// Words is a hash of what the report says, since two devices may have chosen one reporter and one ID. Zero fits any words.
	Words uint32
	By    report.OriginID
	// Withdrawn means that By is known to be the sender's withdrawal, so that nothing need count in the report's place.
	Withdrawn bool
}

// Endings is a question or an answer of dispatch.Endings. A question that has none asks for those
// after a seq of the cloudlet's log, which has Hash there. The answer gives the seq to ask from next.
// An answer that has none says that the cloudlet has a new folder, and so must be told all endings again.
type Endings struct {
	Seq, Hash uint64
	List      []Ending
}

// Encode takes 2 bytes for a link's first question.
func (e Endings) Encode() []byte {
	var w wire.Writer
	w.Uint(e.Seq)
	w.Uint(e.Hash)
	for _, ending := range e.List {
		Ref(ending.Report).write(&w)
		w.Uint(uint64(ending.Words))
		ending.By.Write(&w)
		w.Bool(ending.Withdrawn)
	}
	return w
}

// DecodeEndings is the reverse of Encode.
func DecodeEndings(data []byte) (Endings, error) {
	r := wire.NewReader(data)
	e := Endings{Seq: r.Uint(), Hash: r.Uint()}
	for r.More() && r.Err() == nil {
		e.List = append(e.List, Ending{Name(readRef(r)), uint32(r.Uint()), report.ReadOriginID(r), r.Bool()})
	}
	return e, r.End()
}
