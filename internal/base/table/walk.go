package table

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
)

var errStopped = errors.New("stopped")

// walker goes through JSON of any size, holding one item of a list at a time.
type walker struct {
	*json.Decoder
	in *limited
	// whole makes an object that stands alone an item.
	whole bool
	// item gets the nth item of a list, and returns false to stop. other gets the name of any other value.
	item  func(path string, n int, object string) bool
	other func(path string)
}

func newWalker(in io.Reader) *walker {
	l := &limited{in: in}
	w := &walker{Decoder: json.NewDecoder(l), in: l, other: func(string) {}}
	w.UseNumber()
	return w
}

// walk reads one value. It returns io.EOF only if there is none.
func (w *walker) walk(path string, depth int) error {
	const maxDepth = 100
	if w.in.left = 2 * maxRowBytes; depth > maxDepth {
		return errors.New("it is nested too deeply")
	}
	if w.whole && w.More() && w.next() != '[' {
		return w.take(path, 1)
	}
	token, err := w.Token()
	if _, opens := token.(json.Delim); err != nil || !opens {
		w.other(path)
		return err
	}
	for n := 1; err == nil && w.More(); n++ {
		if token == json.Delim('[') {
			err = w.take(path, n)
		} else if key, keyErr := w.Token(); keyErr != nil {
			err = keyErr
		} else {
			err = w.walk(strings.TrimPrefix(fmt.Sprint(path, ".", key), "."), depth+1)
		}
	}
	if err == nil {
		_, err = w.Token()
	}
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}

// next returns the first byte of the value that More has found.
func (w *walker) next() byte {
	var first [1]byte
	for rest := w.Buffered(); ; {
		if n, _ := rest.Read(first[:]); n == 0 || first[0] > ' ' {
			return first[0]
		}
	}
}

func (w *walker) take(path string, n int) error {
	var item json.RawMessage
	w.in.left = 2 * maxRowBytes
	if err := w.Decode(&item); err != nil {
		return err
	}
	if n == 1 && item[0] != '{' {
		w.other(path)
	}
	if !w.item(path, n, string(item)) {
		return errStopped
	}
	return nil
}

// limited fails a read past the bytes that one item may take.
type limited struct {
	in   io.Reader
	left int
}

func (l *limited) Read(p []byte) (int, error) {
	if l.left <= 0 {
		return 0, errTooLong
	}
	n, err := l.in.Read(p[:min(len(p), l.left)])
	l.left -= n
	return n, err
}
