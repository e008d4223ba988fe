package homeward

import (
	"bytes"
	"compress/flate"
	"encoding/json"
	"io"

	"crest/internal/base/wire"
	"crest/internal/model/call"
)

// mostUnpacked bounds the JSON of one list.
const mostUnpacked = 32 << 20

// usualText primes the compression of a list. It is part of the dialect.
const usualText = `{"event":{"id":"P-","title":"","kind":"","cloudlet":"","epoch":[{"texted":[{"of":"p","list":,"runs":[[1,` +
	`[{"decision":{"id":"C-p","state":"closed","by":"settings","note":"","seen":1,"owner":"","ticket":"","answer":{"text":"","to":{"p":["p"]}},` +
	`"key":1,"at":"20Z","order":1,"after":1,"site":"p","saw":[1],"covers":[{"state":"acknowledged","seen":"","intent":1,"incidental":true}],"quote":"`

// Encode takes five bytes for the question that every new link gets.
func (q Question) Encode() []byte {
	var w wire.Writer
	w.Len(len(q.Taken))
	for _, key := range q.Taken {
		w.Fixed64(key)
	}
	w.Bytes(pack(q.Decisions))
	w.Bytes(pack(q.Heard))
	w.Bytes(pack(q.Fates))
	w.Uint(q.Restored)
	return w
}

// DecodeQuestion is the reverse of Encode.
func DecodeQuestion(data []byte) (q Question, _ error) {
	in := wire.NewReader(data)
	for range in.Len() {
		q.Taken = append(q.Taken, in.Fixed64())
	}
	q.Decisions, q.Heard, q.Fates, q.Restored = unpack[call.Decision](in), unpack[Watch](in), unpack[Fate](in), in.Uint()
	return q, in.End()
}

// Encode takes about 250 bytes for one decision, and 70 for each of many.
func (a Answer) Encode() []byte {
	var w wire.Writer
	w.Bytes(pack(a.Items))
	w.Bytes(pack(a.About))
	w.Bytes(pack(a.Watched))
	return w
}

// DecodeAnswer is the reverse of Encode.
func DecodeAnswer(data []byte) (a Answer, _ error) {
	in := wire.NewReader(data)
	a.Items, a.About, a.Watched = unpack[Item](in), unpack[string](in), unpack[Watch](in)
	return a, in.End()
}

// Fitting returns the first of a list that take at most so many bytes as JSON, and at least one.
func Fitting[T any](list []T, bytes int) []T {
	for i, member := range list {
		text, _ := json.Marshal(member) // These types always encode.
		if bytes -= len(text); bytes < 0 && i > 0 {
			return list[:i]
		}
	}
	return list
}

// Packing is how many times smaller a list of decisions is on a link, at the least.
const Packing = 3

// pack returns a list as deflated JSON, or nothing for an empty one.
func pack[T any](list []T) []byte {
	if len(list) == 0 {
		return nil
	}
	var packed bytes.Buffer
	w, _ := flate.NewWriterDict(&packed, flate.BestCompression, []byte(usualText)) // That level exists, these types encode, and a buffer takes every write.
	_ = json.NewEncoder(w).Encode(list)
	_ = w.Close()
	return packed.Bytes()
}

func unpack[T any](in *wire.Reader) (list []T) {
	packed := in.Bytes()
	if len(packed) == 0 {
		return nil
	}
	text := io.LimitReader(flate.NewReaderDict(bytes.NewReader(packed), []byte(usualText)), mostUnpacked)
	if json.NewDecoder(text).Decode(&list) != nil {
		in.Fail()
	}
	return list
}
