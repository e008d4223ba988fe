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
	// Returns are those of its own reports that entered its window late.
	Returns []Return
}

// Return names reports that came back to their first cloudlet in the epoch SavedIn. The
// Doubt says whether they had counted before. Its Epoch is zero if their export did not tell.
type Return struct {
	Doubt
	SavedIn int64
}

// Doubt names copies whose originals were saved in Epoch. Those have counted if
// a ranking of Epoch, or of up to half a window later, counted their first cloudlet up to a cut with Hash.
// A Hash of zero means that they surely counted.
type Doubt struct {
	Copies report.Runs
	Epoch  int64
	Hash   uint64
}

// Digest names the holdings in an answer, and is never zero.
func (a Answer) Digest() uint64 {
	if len(a.Held) == 0 {
		return 1 // Most cloudlets never hold a copy, and this takes one byte.
	}
	return max(xxhash.Sum64(a.Encode()), 2)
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
	if len(a.Parcel)+len(a.Doubts)+len(a.Returns) == 0 {
		return w
	}
	w.Bytes(a.Parcel)
	w.Uint(a.Through)
	w.Len(len(a.Doubts))
	for _, doubt := range a.Doubts {
		doubt.write(&w)
	}
	for _, r := range a.Returns {
		r.write(&w)
		w.Int(r.SavedIn)
	}
	return w
}

// DecodeAnswer is the reverse of Encode.
func DecodeAnswer(data []byte) (Answer, error) {
	in := wire.NewReader(data)
	a := Answer{Held: readRuns(in), Until: in.Int()}
	if in.More() {
		a.Parcel, a.Through = in.Bytes(), in.Uint()
		for range in.Len() {
			a.Doubts = append(a.Doubts, readDoubt(in))
		}
	}
	for in.More() && in.Err() == nil {
		a.Returns = append(a.Returns, Return{readDoubt(in), in.Int()})
	}
	return a, in.End()
}

func (d Doubt) write(w *wire.Writer) {
	writeRuns(w, d.Copies)
	w.Int(d.Epoch)
	w.Fixed64(d.Hash)
}

func readDoubt(in *wire.Reader) Doubt { return Doubt{readRuns(in), in.Int(), in.Fixed64()} }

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
