package mapping

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"unsafe"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"
)

// A file of parts holds, for each, its length, its bytes and padding to a whole word. Its last word is a checksum of all that.
const word = 8

// ErrDamaged means that a file of parts is not as it was written.
var ErrDamaged = errors.New("it fails its checksum")

func layOut(parts [][]byte) io.Reader {
	var pieces []io.Reader
	for _, part := range parts {
		length, padding := binary.LittleEndian.AppendUint64(nil, uint64(len(part))), make([]byte, -len(part)&(word-1))
		pieces = append(pieces, bytes.NewReader(length), bytes.NewReader(part), bytes.NewReader(padding))
	}
	return io.MultiReader(pieces...)
}

// WriteParts writes a file of parts.
func WriteParts(w io.Writer, parts [][]byte) error {
	sum := xxhash.New()
	if _, err := io.Copy(io.MultiWriter(w, sum), layOut(parts)); err != nil {
		return err
	}
	return binary.Write(w, binary.LittleEndian, sum.Sum64())
}

// Parts is the reverse of WriteParts. They share the file's bytes.
func Parts(file []byte) (parts [][]byte, _ error) {
	end := len(file) - word
	if end < 0 || end%word != 0 || xxhash.Sum64(file[:end]) != binary.LittleEndian.Uint64(file[end:]) {
		return nil, ErrDamaged
	}
	for rest := file[:end]; len(rest) > 0; {
		length := binary.LittleEndian.Uint64(rest)
		if rest = rest[word:]; length > uint64(len(rest)) {
			return nil, ErrDamaged
		}
		parts, rest = append(parts, rest[:length:length]), rest[(length+word-1)/word*word:]
	}
	return parts, nil
}

// MapParts is Parts for a file that never changes. They take no memory of the process's own, and stay mapped until it ends.
func MapParts(path string, size int64) ([][]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	// A sector that cannot be read would end the process once it is mapped.
	if read, err := io.Copy(io.Discard, file); err != nil || read != size {
		return nil, errors.Join(ErrDamaged, err)
	}
	mapped, err := unix.Mmap(int(file.Fd()), 0, int(size), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	parts, err := Parts(mapped)
	if err != nil {
		return nil, errors.Join(err, unix.Munmap(mapped))
	}
	trim(uintptr(unsafe.Pointer(&mapped[0])), size)
	return parts, nil
}

// Bytes returns the memory of some values, which must hold no pointers.
func Bytes[T any](values []T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(values))), len(values)*int(unsafe.Sizeof(values[0])))
}

// As is the reverse of Bytes, for a part that the same program wrote.
func As[T any](part []byte) []T {
	if len(part) == 0 {
		return nil
	}
	var one T
	return unsafe.Slice((*T)(unsafe.Pointer(&part[0])), len(part)/int(unsafe.Sizeof(one)))
}
