package calls

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"iter"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"

	"crest/internal/model/call"
)

// A key is its table's letter and then numbers, each 8 bytes, big-endian.
const (
	headTable    = 'H' // the head
	cursorsTable = 'c' // a producer's ID: its call.Cursor

	messagesTable  = 'm' // a message's key: the message, the decisions that name it, and the row of that number
	decisionsTable = 'D' // a decision's key: who made it
	countedTable   = 'W' // a witness's key: the message that counts it
	threadsTable   = 't' // thread: some messages of one sender's, and their parts
	callersTable   = 'r' // a log by mark: a sender who has called
	lateTable      = 'L' // the same, of the calls that took over lateAfter to be committed
	writersTable   = 'R' // mark, entry: the names that it has
	recallsTable   = 'd' // a message's key: nothing, if it needs its sender's from an ended operation, and no entry has yet recalled those
	importsTable   = 'I' // an imported row's name: its content, when an earlier operation closed it
	formersTable   = 'B' // sender, switch: a formerCaller
	pastTable      = 'E' // a word: its bits of what earlier operations have left behind
	ceilingsTable  = 'C' // series: a number that none of it exceeds

	historyTable = 'h' // row, moment, role, key: an item
	saidTable    = 'w' // row, words or witness: how many of a crowd have said them, or count that one
	signsTable   = 'g' // sign, and a part's order as a lead: its thread, and what it would lead to
	leadsTable   = 'G' // sign: the first of those
	idsTable     = 'n' // hash of a row's ID: the item that bears it
	linesTable   = 'l' // line, turn, hash of ID: a row and its position, in the order of the board
	movesTable   = 'o' // a log by n: the standing that the nth row to move had
	urgentTable  = 'p' // line, points and time, hash of ID: the turn of a row that is not closed
	changedTable = 'v' // a log by Counts.Version: the row that changed then, or the ID that ended
	sievesTable  = 'x' // some turns: a filter of their rows' words

	closedPlacesTable = 'i' // house or building, row: its turn, if it was closed with an exact position

	repliesTable = 'a' // hash of a cloudlet, list, post: a reply to some of its messages
	noticesTable = 'N' // a cloudlet's ID: its notice
	postedTable  = 'J' // a notice's key: nothing
	textedTable  = 'T' // an answer's key: nothing, once a gateway has taken it; with a cloudlet's ID: the note that will tell it so
	toldTable    = 'f' // hash of a cloudlet, n: the nth decision on one of its messages
	postsTable   = 'P' // post: the cloudlet that has got a reply or a notice

	stubsTable        = 'S' // a doubtful message's key: its stub
	likeliestTable    = 'q' // chance, n: a waiting stub that may be a plea
	sendersStubsTable = 's' // sender, n: any waiting stub
	wantedTable       = 'Q' // hash of a cloudlet, n: a wanted stub
	wantsTable        = 'A' // a log by n: the cloudlet of the nth wanted stub
	unfetchedTable    = 'F' // a cloudlet's ID: how many doubtful messages are still there

	attemptsTable = 'k' // a decision's key: the entry that first had it
	outcomesTable = 'e' // entry: what its decision did
	changesTable  = 'u' // entry, row: the state that its decision replaced
	upgradeTable  = 'U' // see upgrade.go
)

// pastAnyKey sorts after whatever follows a prefix in a key.
var pastAnyKey = bytes.Repeat([]byte{0xff}, 17)

// index is the store at one moment. Its methods fail by must.
type index struct {
	stored pebble.Reader
	// changes is nil for a reader. It is stored itself for the one writer, who so sees what is yet to be written.
	changes *pebble.Batch
	// pending may be nil.
	pending *pending
}

type failure struct{ error }

// must ends the function that guard runs, if there is an error.
func must(err error) {
	if err != nil {
		panic(failure{err})
	}
}

func guard(run func() error) (err error) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case failure:
			err = cause.error
		default:
			panic(cause)
		}
	}()
	return run()
}

func key(table byte, numbers ...uint64) []byte {
	k := append(make([]byte, 0, 1+8*len(numbers)), table)
	for _, n := range numbers {
		k = binary.BigEndian.AppendUint64(k, n)
	}
	return k
}

func lastNumber(k []byte) uint64 { return binary.BigEndian.Uint64(k[len(k)-8:]) }

func cursorKey(producer string) []byte { return append(key(cursorsTable), producer...) }

func hashOf(parts ...string) uint64 {
	var sum xxhash.Digest
	sum.Reset()
	for _, part := range parts {
		_, _ = sum.Write(binary.AppendUvarint(make([]byte, 0, 4), uint64(len(part)))) // neither can fail
		_, _ = sum.WriteString(part)
	}
	return sum.Sum64()
}

// borrow reports whether a key is there, and if so calls use with its value, which must not be kept.
func (x index) borrow(k []byte, use func(value []byte)) bool {
	value, held, err := x.readerOf(k).Get(k)
	if errors.Is(err, pebble.ErrNotFound) {
		return false
	}
	must(err)
	defer held.Close()
	use(value)
	return true
}

// get returns nil for a key that is absent.
func (x index) get(k []byte) (value []byte) {
	x.borrow(k, func(stored []byte) { value = bytes.Clone(stored) })
	return value
}

// put deletes the key if the value is nil.
func (x index) put(k, value []byte) {
	if x.pending != nil {
		x.pending.written[xxhash.Sum64(k)] = struct{}{}
	}
	if value == nil {
		must(x.changes.Delete(k, nil))
	} else {
		must(x.changes.Set(k, value, nil))
	}
}

func (x index) putJSON(k []byte, value any) {
	text, err := json.Marshal(value)
	must(err)
	x.put(k, text)
}

// getJSON reports whether the key is there.
func (x index) getJSON(k []byte, value any) bool {
	stored := x.get(k)
	if stored != nil && json.Unmarshal(stored, value) != nil {
		must(errDamaged)
	}
	return stored != nil
}

// scan goes through the stored keys that have a prefix, rising or falling, from start on if that is set.
func (x index) scan(prefix, start []byte, falling bool) iter.Seq[*pebble.Iterator] {
	return func(yield func(*pebble.Iterator) bool) {
		span := pebble.IterOptions{LowerBound: prefix, UpperBound: slices.Concat(prefix, pastAnyKey)}
		if start != nil && falling {
			span.UpperBound = append(slices.Clone(start), 0)
		} else if start != nil {
			span.LowerBound = start
		}
		keys, err := x.stored.NewIter(&span)
		must(err)
		defer keys.Close()
		first, next := keys.First, keys.Next
		if falling {
			first, next = keys.Last, keys.Prev
		}
		for more := first(); more && yield(keys); more = next() {
		}
		must(keys.Error())
	}
}

func (x index) cursor(producer string) *call.Cursor {
	stored := x.get(cursorKey(producer))
	if stored == nil {
		return &call.Cursor{}
	}
	cursor, err := call.DecodeCursor(stored)
	must(err)
	return cursor
}
