package patch

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"
	"pgregory.net/rapid"
)

func built(t *testing.T, arch, source string) []byte {
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, "main.go"), []byte(source), 0o600); err != nil {
		t.Fatal(err)
	}
	cmd := exec.CommandContext(t.Context(), "go", "build", "-ldflags=-s -w", "-o", "program", "main.go")
	cmd.Dir, cmd.Env = dir, append(os.Environ(), "GOOS=linux", "GOARCH="+arch, "CGO_ENABLED=0")
	out, buildErr := cmd.CombinedOutput()
	program, err := os.ReadFile(filepath.Join(dir, "program"))
	if buildErr != nil || err != nil {
		t.Fatal(string(out), buildErr, err)
	}
	return program
}

// This fails if a new version of Go lays out a program in a way that references.go does not know.
func TestRelocatingAGoProgramMakesItsPatchFarSmaller(t *testing.T) {
	const source = `package main; import ("bytes"; "fmt"; "os"; "regexp"; "strconv")
		func main() { fmt.Println(regexp.MustCompile(os.Args[1]), bytes.MinRead, strconv.IntSize) }`
	for _, arch := range []string{"arm64", "amd64"} {
		old, next := built(t, arch, source), built(t, arch, strings.Replace(source, "bytes.MinRead", "bytes.ToTitle([]byte(os.Args[2]))", 1))
		plain, relocating := len(roundTrip(t, Make, old, next)), len(roundTrip(t, MakeRelocating, old, next))
		if t.Logf("%s: %d bytes, and %d if relocating", arch, plain, relocating); 3*relocating > plain {
			t.Error("that is over a third")
		}
	}
}

// madeUp returns an ELF file whose sections are full of what looks like references.
func madeUp(seed uint64, machine elf.Machine) []byte {
	const sectionBytes, base = 1 << 13, 1 << 16
	names := []string{"", ".shstrtab", ".text", ".rodata", ".gopclntab", ".typelink", ".itablink", ".go.module", ".data"}
	dice, file := rand.New(rand.NewPCG(seed, 0)), make([]byte, len(names)*sectionBytes)
	for at := 2 * sectionBytes; at < len(file); at += 4 {
		sorts := [...]uint32{0, dice.Uint32N(64), dice.Uint32N(sectionBytes), base + dice.Uint32N(uint32(len(file))), dice.Uint32(),
			0x94000000 + dice.Uint32N(99), 0x90000000 + dice.Uint32N(99), 0x91000000 + dice.Uint32N(1<<22), 0xf9400000 + dice.Uint32N(1<<22), 0xe8000000, 0x05000000}
		order.PutUint32(file[at:], sorts[dice.IntN(len(sorts))])
	}
	for at, value := range map[int]uint32{countAt: 40, unitsAt: 72, filesAt: 200, recordsAt: 400} {
		order.PutUint32(file[4*sectionBytes+at:], value)
	}
	order.PutUint32(file[7*sectionBytes+dataAt:], base+4*sectionBytes)
	head, _ := binary.Append(nil, order, elf.Header64{ // These types have a fixed size.
		Ident: [16]byte{0x7f, 'E', 'L', 'F', 2, 1, 1}, Machine: uint16(machine), Version: 1, Shoff: 64, Shentsize: 64, Shnum: uint16(len(names)), Shstrndx: 1,
	})
	var table []byte
	for i, name := range names {
		s := elf.Section64{Name: uint32(len(table)), Type: uint32(elf.SHT_PROGBITS), Addr: uint64(base + i*sectionBytes), Off: uint64(i * sectionBytes), Size: sectionBytes}
		if name == ".shstrtab" {
			s.Type = uint32(elf.SHT_STRTAB)
		}
		head, _ = binary.Append(head, order, s)
		table = append(append(table, name...), 0)
	}
	copy(file, head)
	copy(file[sectionBytes:], table)
	return file
}

var machines = []elf.Machine{elf.EM_AARCH64, elf.EM_X86_64}

func TestARelocatingPatchGivesTheNewFileWhateverItsSectionsHold(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		old := madeUp(rapid.Uint64().Draw(t, "seed"), rapid.SampledFrom(machines).Draw(t, "machine"))
		spoil := func(file []byte) {
			for range rapid.IntRange(0, 3).Draw(t, "spoilt") {
				file[rapid.IntRange(0, 640).Draw(t, "in the head")] = rapid.Byte().Draw(t, "byte")
			}
		}
		next := slices.Insert(slices.Clone(old), rapid.IntRange(0, len(old)).Draw(t, "at"), rapid.SliceOfN(rapid.Byte(), 0, 16).Draw(t, "fresh")...)
		(&moves{{{1 << 16, rapid.Uint32().Draw(t, "by")}}}).relocate(next)
		spoil(old)
		spoil(next)
		roundTrip(t, MakeRelocating, old, next)
	})
}

// A cloudlet of this release must relocate just as a hub of any later one expects.
func TestRelocatingKeepsItsMeaning(t *testing.T) {
	var list []byte
	for s := range byte(spaces) {
		list = append(list, 2, 9, 0x80, 0x20, 8*s+8, 7) // two moves
	}
	m, err := readMoves(bytes.NewReader(list), 2)
	if err != nil || !bytes.Equal(m.appendTo(nil), list) {
		t.Fatal(m, err)
	}
	var got [2]uint64
	for i, machine := range machines {
		file := madeUp(1, machine)
		m.relocate(file)
		if got[i] = xxhash.Sum64(file); bytes.Equal(file, madeUp(1, machine)) {
			t.Error("nothing has moved")
		}
	}
	if got != [2]uint64{0xa688706208e8b420, 0xc5c46ef1fd19daf6} {
		t.Errorf("the relocated files have the hashes %#x. Any change needs a new mark, beside this one", got)
	}
}
