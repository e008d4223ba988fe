package patch

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"iter"
	"slices"
)

// What this file finds is part of the format: both ends must find the very same references in one program.
// Finding too few, or false ones, only makes a patch larger.

// space is what a reference points into. Things that lie together in one space move together.
type space uint8

const (
	addresses space = iota
	// typeData are offsets from the start of .rodata. The rest are offsets in the runtime's table of functions.
	typeData
	code
	functionNames
	functionRecords
	pcTables
	units
	fileNames
	functionData
	spaces
)

// form is how a reference is written.
type form uint8

const (
	// word is the value itself, in 32 bits.
	word form = iota
	// x86Relative is its distance from the end of those bits.
	x86Relative
	// armCall is a BL. armPage is an ADRP, and then an ADD, a load or a store.
	armCall
	armPage
)

// reference is a place in a program that points at something.
type reference struct {
	at    uint32
	space space
	form  form
}

var order = binary.LittleEndian

func (r reference) size() uint32 {
	if r.form == armPage {
		return 8
	}
	return 4
}

const (
	callBits = 1<<26 - 1
	pageBits = 3<<29 | (1<<19-1)<<5
	lowBits  = (1<<12 - 1) << 10
)

// lowScale returns by how many bits the instruction after an ADRP shifts its offset, or false if it has none.
func lowScale(instruction uint32) (uint32, bool) {
	if instruction&0xffc00000 == 0x91000000 { // ADD
		return 0, true
	}
	return instruction >> 30, instruction&0x3b000000 == 0x39000000
}

// target returns what r points at, if b starts with r and lies at the address pc.
func (r reference) target(b []byte, pc uint32) uint32 {
	switch w := order.Uint32(b); r.form {
	case x86Relative:
		return pc + 4 + w
	case armCall:
		return pc + uint32(int32(w<<6)>>4)
	case armPage:
		low := order.Uint32(b[4:])
		scale, _ := lowScale(low)
		return pc&^0xfff + (w>>5&(1<<19-1)<<2|w>>29&3)<<12 + low&lowBits>>10<<scale
	default:
		return w
	}
}

// point is the reverse of target.
func (r reference) point(b []byte, pc, target uint32) {
	switch w := order.Uint32(b); r.form {
	case x86Relative:
		order.PutUint32(b, target-pc-4)
	case armCall:
		order.PutUint32(b, w&^callBits|(target-pc)>>2&callBits)
	case armPage:
		pages, low := target>>12-pc>>12, order.Uint32(b[4:])
		scale, _ := lowScale(low)
		order.PutUint32(b, w&^pageBits|(pages<<29&(3<<29)|pages>>2<<5&((1<<19-1)<<5)))
		order.PutUint32(b[4:], low&^lowBits|target&0xfff>>scale<<10)
	default:
		order.PutUint32(b, target)
	}
}

// program is a Go executable. A file of any other sort has no sections, and so no references.
type program struct {
	bytes    []byte
	machine  elf.Machine
	sections map[string]section
	// toAddress is what to add to a place in the code. end is the address after the last.
	toAddress, end uint32
}

// section is a part of the file.
type section struct{ from, to, address uint32 }

func programOf(file []byte) *program {
	p := &program{bytes: file, sections: map[string]section{}}
	parsed, err := elf.NewFile(bytes.NewReader(file))
	if err != nil {
		return p
	}
	for _, s := range parsed.Sections {
		p.end = max(p.end, uint32(s.Addr+s.Size))
		if s.Type == elf.SHT_PROGBITS && s.Size <= uint64(len(file)) && s.Offset <= uint64(len(file))-s.Size {
			p.sections[s.Name] = section{uint32(s.Offset), uint32(s.Offset + s.Size), uint32(s.Addr)}
		}
	}
	p.machine, p.toAddress = parsed.Machine, p.sections[".text"].address-p.sections[".text"].from
	return p
}

// word returns the 32 bits at a place, or 0 past the file's end.
func (p *program) word(at uint32) uint32 {
	if uint64(at)+4 > uint64(len(p.bytes)) {
		return 0
	}
	return order.Uint32(p.bytes[at:])
}

// references goes through them all. The caller may change each one as it gets it.
func (p *program) references() iter.Seq[reference] {
	return func(yield func(reference) bool) {
		wanted := true
		found := func(at uint32, s space, f form) {
			if r := (reference{at, s, f}); wanted && uint64(at)+uint64(r.size()) <= uint64(len(p.bytes)) {
				wanted = yield(r)
			}
		}
		switch p.machine {
		case elf.EM_AARCH64:
			p.inArmCode(found)
		case elf.EM_X86_64:
			p.inX86Code(found)
		default:
		}
		for _, name := range []string{".rodata", ".typelink", ".itablink", ".data"} {
			p.inData(name, found)
		}
		p.inFunctionTable(found)
	}
}

type finder func(at uint32, s space, f form)

func (p *program) inArmCode(found finder) {
	text := p.sections[".text"]
	for at := text.from; at+4 <= text.to; at += 4 {
		w := p.word(at)
		if w&^callBits == 0x94000000 {
			found(at, addresses, armCall)
		} else if _, hasLow := lowScale(p.word(at + 4)); w&0x9f000000 == 0x90000000 && hasLow {
			found(at, addresses, armPage)
			at += 4
		}
	}
}

// inX86Code takes for a reference what follows a CALL, or a ModRM byte that says "relative to here", if that points into the program.
func (p *program) inX86Code(found finder) {
	text := p.sections[".text"]
	for at := text.from + 1; at+4 <= text.to; at++ {
		before, target := p.bytes[at-1], at+p.toAddress+4+p.word(at)
		inCode := target-text.address < text.to-text.from
		if before == 0xe8 && inCode || before&0xc7 == 5 && !inCode && text.address < target && target < p.end {
			found(at, addresses, x86Relative)
			at += 4
		}
	}
}

// inData tells pointers and offsets from other numbers by their size.
func (p *program) inData(name string, found finder) {
	const leastOffset = 1 << 12
	data, text, types := p.sections[name], p.sections[".text"], p.sections[".rodata"]
	var last uint32
	for at := data.from; at+8 <= data.to; at += 8 {
		low, high := p.word(at), p.word(at+4)
		// A type's record ends in a pointer to data and two offsets, of which the second is often zero.
		endsAType := name == ".rodata" && last >= types.address && low < types.address
		if last = 0; high == 0 && text.address <= low && low <= p.end && !endsAType {
			last = low
			found(at, addresses, word)
			continue
		}
		for i, w := range [...]uint32{low, high} {
			if name != ".data" && leastOffset <= w && w < types.to-types.from {
				found(at+4*uint32(i), typeData, word)
			}
		}
	}
}

// The layout of the runtime's table of functions, as pcHeader, moduledata, _func and inlinedCall give it in Go 1.26.
const (
	countAt, unitsAt, filesAt, recordsAt   = 8, 40, 48, 64
	dataAt                                 = 320
	recordBytes, tableCountAt, dataCountAt = 44, 28, 43
	inlinedCalls, inlinedBytes             = 3, 16
	noData                                 = 1<<32 - 1
)

var recordFields = []struct {
	at    uint32
	space space
}{{0, code}, {4, functionNames}, {16, pcTables}, {20, pcTables}, {24, pcTables}, {32, units}}

// functions returns the number of functions, and where their index starts. Their records follow it.
func (p *program) functions() (count, first uint32) {
	table := p.sections[".gopclntab"]
	count, first = p.word(table.from+countAt), table.from+p.word(table.from+recordsAt)
	if first > table.to || count > (table.to-first)/recordBytes {
		return 0, 0
	}
	return count, first
}

func (p *program) inFunctionTable(found finder) {
	table := p.sections[".gopclntab"]
	count, first := p.functions()
	for at, end := table.from+p.word(table.from+unitsAt), min(table.from+p.word(table.from+filesAt), first); at < end; at += 4 {
		if p.word(at) != noData {
			found(at, fileNames, word)
		}
	}
	// starts has where each piece of the functions' data begins, doubled, and one more if it lists inlined calls.
	var starts []uint32
	for entry := first; entry < first+8*count; entry += 8 {
		record := first + p.word(entry+4)
		found(entry, code, word)
		found(entry+4, functionRecords, word)
		for _, field := range recordFields {
			found(record+field.at, field.space, word)
		}
		end := record + recordBytes
		for range uint8(p.word(record + tableCountAt)) {
			if p.word(end) != 0 {
				found(end, pcTables, word)
			}
			end += 4
		}
		for i := range uint8(p.word(record + dataCountAt)) {
			if start := p.word(end); start != noData {
				if starts = append(starts, 2*start); i == inlinedCalls {
					starts[len(starts)-1]++
				}
				found(end, functionData, word)
			}
			end += 4
		}
	}
	slices.Sort(starts)
	starts, data := slices.Compact(starts), p.word(p.sections[".go.module"].from+dataAt)-p.toAddress
	for i := 1; i < len(starts); i++ {
		for at := starts[i-1] / 2; starts[i-1]%2 == 1 && at+inlinedBytes <= min(starts[i]/2, table.to); at += inlinedBytes {
			found(data+at+4, functionNames, word)
		}
	}
}
