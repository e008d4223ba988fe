// Package packed keeps a long list, which only grows and is mostly read at its end, in a tenth of the memory.
package packed

import (
	"bytes"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/klauspost/compress/s2"
	"github.com/segmentio/encoding/json"
)

const (
	chunkItems   = 128
	chunksAtHand = 32
)

// List holds items that survive a round trip through JSON. Its zero value is empty. As with a slice, any
// number of readers may share its versions, only the longest may be appended to, and no item may be changed.
type List[T any] struct {
	chunks [][]byte
	// tail follows the chunks, and is empty only if they are.
	tail   []T
	length int
	atHand *lru.Cache[int, []T]
}

// Len counts the items.
func (l List[T]) Len() int { return l.length }

// Append returns the list with more items.
func (l List[T]) Append(items ...T) List[T] {
	for _, item := range items {
		if len(l.tail) == chunkItems {
			l.addChunks(pack(l.tail))
			l.tail = nil
		}
		l.tail, l.length = append(l.tail, item), l.length+1
	}
	return l
}

func (l *List[T]) addChunks(chunks ...[]byte) {
	if l.chunks = append(l.chunks, chunks...); l.atHand == nil {
		l.atHand, _ = lru.New[int, []T](chunksAtHand) // The size is positive.
	}
}

// Through returns the list as it was with so many items.
func (l List[T]) Through(length int) List[T] {
	l.length = length
	return l
}

// At returns the item at an index.
func (l List[T]) At(i int) T { return l.chunk(i / chunkItems)[i%chunkItems] }

// From returns the items from an index on.
func (l List[T]) From(i int) []T {
	items := make([]T, 0, l.length-i)
	for ; i < l.length; i += chunkItems - i%chunkItems {
		items = append(items, l.chunk(i / chunkItems)[i%chunkItems:]...)
	}
	return items
}

// Mentioning returns, in order, the items in which some string is the given one, among others.
func (l List[T]) Mentioning(text string) (items []T) {
	quoted, _ := json.Marshal(text) // Any string will do.
	var plain []byte
	for n := 0; n*chunkItems < l.length; n++ {
		if n < len(l.chunks) {
			if plain = expand(plain, l.chunks[n]); !bytes.Contains(plain, quoted) {
				continue
			}
		}
		items = append(items, l.chunk(n)...)
	}
	return items
}

func (l List[T]) chunk(n int) []T {
	items := l.tail
	if n < len(l.chunks) {
		var kept bool
		if items, kept = l.atHand.Get(n); !kept {
			items = unpack[T](l.chunks[n])
			l.atHand.Add(n, items)
		}
	}
	return items[:min(len(items), l.length-n*chunkItems)]
}

// Chunks returns the longest version of a list in the form that Of takes.
func (l List[T]) Chunks() [][]byte { return append(slices.Clip(l.chunks), pack(l.tail)) }

// Of is the reverse of Chunks. It panics if they are damaged, so whoever stores them must check them.
func Of[T any](chunks [][]byte) (l List[T]) {
	whole := len(chunks) - 1
	l.addChunks(chunks[:whole]...)
	l.tail = unpack[T](chunks[whole])
	l.length = whole*chunkItems + len(l.tail)
	return l
}

func pack[T any](items []T) []byte {
	text, err := json.Marshal(items)
	if err != nil {
		panic(err)
	}
	return bytes.Clone(s2.EncodeBetter(nil, text))
}

func expand(buffer, chunk []byte) []byte {
	text, err := s2.Decode(buffer[:cap(buffer)], chunk)
	if err != nil {
		panic(err)
	}
	return text
}

func unpack[T any](chunk []byte) (items []T) {
	if err := json.Unmarshal(expand(nil, chunk), &items); err != nil {
		panic(err)
	}
	return items
}
