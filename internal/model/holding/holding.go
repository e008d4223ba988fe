// Package holding defines the dispatch by which a hub learns which carried reports a cloudlet holds.
package holding

import (
	"github.com/cespare/xxhash/v2"

	"crest/internal/base/wire"
	"crest/internal/model/report"
)

// Question asks for all the copies that a cloudlet could count, and for some of its own reports.
type Question struct {
	// Own are those of its own reports that the hub asks about.
	Own report.Runs
	// Known, unless it is zero, has the cloudlet wait until its answer has another Digest.
	Known uint64
	// Ready, unless it is empty, are copies that must be in the window of Epoch when it answers.
	Ready report.Runs
	Epoch int64
	// Send, unless its Copies are empty, asks for a Parcel.
	Send Order
}

// Order asks for the next of some copies, which the hub will pass on to another cloudlet.
type Order struct {
	Copies report.Runs
	// After is the last answer's Through, and Room about how many bytes a parcel may have.
	After, Room uint64
	// Unfaded leaves out the copies that have left the window. Previews asks for those with photos, each with a preview.
	Unfaded, Previews bool
}

// Answer is what a cloudlet holds.
type Answer struct {
	Held report.Runs
	// Until is the last epoch whose window has all of the question's Ready.
	Until int64
	// Parcel is a question for dispatch.Carry, with ordered copies up to the seq Through. It is empty after the last.
	Parcel  []byte
	Through uint64
	// Doubts are about some of Held.
	Doubts []Doubt
}

// Doubt names copies whose originals have left the window. They must not count again if
// a ranking of Epoch, or of up to half a window later, counted their first cloudlet up to a cut with Hash.
// A Hash of zero means that they surely counted.
type Doubt struct {
	Copies report.Runs
	Epoch  int64
	Hash   uint64
}

// Digest names some holdings, and is never zero.
func Digest(held report.Runs, doubts ...Doubt) uint64 {
	if len(held) == 0 {
		return 1 // Most cloudlets never hold a copy, and this takes one byte.
	}
	return max(xxhash.Sum64(Answer{Held: held, Doubts: doubts}.Encode()), 2)
}

// Encode takes 4 bytes for the question that every new link gets.
func (q Question) Encode() []byte {
	var w wire.Writer
	writeRuns(&w, q.Own)
	w.Uint(q.Known)
	writeRuns(&w, q.Ready)
	w.Int(q.Epoch)
	if order := q.Send; len(order.Copies) > 0 {
		writeRuns(&w, order.Copies)
		w.Uint(order.After)
		w.Uint(order.Room)
		w.Bool(order.Unfaded)
		w.Bool(order.Previews)
	}
	return w
}

// DecodeQuestion is the reverse of Encode.
func DecodeQuestion(data []byte) (Question, error) {
	in := wire.NewReader(data)
	q := Question{Own: readRuns(in), Known: in.Uint(), Ready: readRuns(in), Epoch: in.Int()}
	if in.More() {
		q.Send = Order{readRuns(in), in.Uint(), in.Uint(), in.Bool(), in.Bool()}
	}
	return q, in.End()
}

// Encode takes about 17 bytes a run.
func (a Answer) Encode() []byte {
	var w wire.Writer
	writeRuns(&w, a.Held)
	w.Int(a.Until)
	if len(a.Parcel)+len(a.Doubts) > 0 {
		w.Bytes(a.Parcel)
		w.Uint(a.Through)
	}
	for _, doubt := range a.Doubts {
		writeRuns(&w, doubt.Copies)
		w.Int(doubt.Epoch)
		w.Fixed64(doubt.Hash)
	}
	return w
}

// DecodeAnswer is the reverse of Encode.
func DecodeAnswer(data []byte) (Answer, error) {
	in := wire.NewReader(data)
	a := Answer{Held: readRuns(in), Until: in.Int()}
	if in.More() {
		a.Parcel, a.Through = in.Bytes(), in.Uint()
	}
	for in.More() && in.Err() == nil {
		a.Doubts = append(a.Doubts, Doubt{readRuns(in), in.Int(), in.Fixed64()})
	}
	return a, in.End()
}

func writeRuns(w *wire.Writer, runs report.Runs) {
	w.Len(len(runs))
	for _, run := range runs {
		run.Write(w)
	}
}

func readRuns(in *wire.Reader) (runs report.Runs) {
	for i := range in.Len() {
		if runs = append(runs, report.ReadRun(in)); i > 0 && report.CompareByBoot(runs[i-1].End(), runs[i].First) >= 0 {
			in.Fail()
			break
		}
	}
	return runs
}
