package sms

import (
	"encoding/binary"
	"errors"
	"io"
	"slices"
)

// The messages between the boxes of Kannel 1.4.5. Each is its length, its type and its fields. A number has four bytes,
// big-endian. A string is its length and its bytes. Either is -1 if it is unset.

const (
	boxAdmin = 1
	boxSMS   = 2
	boxAck   = 3

	identifyCommand = 3
	// The values of sms_type.
	fromPhone, toPhone = 0, 2
	// The outcomes in an ack.
	ackTaken, ackRefused, ackNotNow, ackQueued = 0, 1, 2, 3

	longestBoxMessage = 1 << 20
)

// boxLayouts gives each type's fields in order. The names of numbers begin with #.
var boxLayouts = map[int32][]string{
	boxAdmin: {"#command", "boxc_id"},
	boxAck:   {"#nack", "#time", "id"},
	boxSMS: {
		"sender", "receiver", "udhdata", "msgdata", "#time", "smsc_id", "smsc_number", "foreign_id", "service", "account", "id",
		"#sms_type", "#mclass", "#mwi", "#coding", "#compress", "#validity", "#deferred", "#dlr_mask", "dlr_url", "#pid", "#alt_dcs", "#rpi",
		"charset", "boxc_id", "binfo", "#msg_left", "#priority", "#resend_try", "#resend_time", "meta_data",
	},
}

var errBoxVersion = errors.New("its messages are not those of Kannel 1.4.5; install that version, and it will bring the texts that wait")

// boxMessage has the fields that are set, by their names in boxLayouts.
type boxMessage struct {
	sort    int32
	numbers map[string]int32
	strings map[string]string
}

func (m boxMessage) encode() []byte {
	data := make([]byte, 4)
	number := func(n int32, isSet bool) {
		if !isSet {
			n = -1
		}
		data = binary.BigEndian.AppendUint32(data, uint32(n))
	}
	number(m.sort, true)
	for _, name := range boxLayouts[m.sort] {
		if name[0] == '#' {
			n, isSet := m.numbers[name]
			number(n, isSet)
		} else {
			text, isSet := m.strings[name]
			number(int32(len(text)), isSet)
			data = append(data, text...)
		}
	}
	binary.BigEndian.PutUint32(data, uint32(len(data)-4))
	return data
}

// readBoxMessage gives no fields for a type that has no layout here.
func readBoxMessage(from io.Reader) (m boxMessage, _ error) {
	var length uint32
	if err := binary.Read(from, binary.BigEndian, &length); err != nil {
		return m, err
	} else if length > longestBoxMessage {
		return m, errBoxVersion
	}
	data := make([]byte, length)
	if _, err := io.ReadFull(from, data); err != nil {
		return m, err
	}
	isShort := false
	next := func(n int) (field []byte) {
		if isShort = isShort || n > len(data); isShort {
			return slices.Repeat([]byte{0xff}, 4)
		}
		field, data = data[:n], data[n:]
		return field
	}
	number := func() int32 { return int32(binary.BigEndian.Uint32(next(4))) }
	m = boxMessage{number(), map[string]int32{}, map[string]string{}}
	layout, known := boxLayouts[m.sort]
	for _, name := range layout {
		if n := number(); name[0] == '#' {
			m.numbers[name] = n
		} else if n >= 0 {
			m.strings[name] = string(next(int(n)))
		}
	}
	if isShort || known && len(data) > 0 {
		return m, errBoxVersion
	}
	return m, nil
}
