package feature

import (
	"crest/internal/base/contain"
	"crest/internal/model/position"
	"crest/internal/model/report"
)

// OnUnreadable is told of each panic in reading a report. A program sets it at its
// start, and so goes on. Tests leave it, so that no such bug passes them.
var OnUnreadable = func(cause error) { panic(cause) }

// skim passes a report's words, places and addresses to use, without judging what it says.
func (e *Extractor) skim(rep *report.Report, where Where, use func(r *reading, written position.Fix)) {
	r := e.newReading()
	r.fleet = where.Fleet
	err := contain.Run(func() error {
		_, _, written := r.take(rep, where)
		use(r, written)
		return nil
	})
	if err != nil {
		OnUnreadable(err)
		return
	}
	e.readings.Put(r)
}

// readOrRaise passes what a report says to use. One that the reader fails on is taken for
// a life in danger at its pin, so that it becomes a call and a person reads it.
func (e *Extractor) readOrRaise(rep *report.Report, where Where, use func(*reading, Features)) {
	r := e.newReading()
	r.fleet = where.Fleet
	err := contain.Run(func() error {
		use(r, r.read(rep, where.Site))
		return nil
	})
	if err == nil {
		e.readings.Put(r)
		return
	}
	OnUnreadable(err)
	f := Features{Stance: Happening, Danger: true}
	if pin := where.spotOf(rep.Location, nil); pin.usable() && pin.doubt == position.None {
		f.place(Pin, pin)
	}
	use(e.newReading(), f)
}
