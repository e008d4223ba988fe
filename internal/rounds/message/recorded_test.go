package message

import (
	"encoding/hex"
	"testing"
)

// These questions and answers are as dialect 2 has them. Once that is released, another
// encoding is another dialect: raise it in base/build/build.go, and record them again.
func TestRecordedMessagesAreReadAndWrittenAlike(t *testing.T) {
	bytesOf := func(text string) []byte { data, _ := hex.DecodeString(text); return data }
	for i, recorded := range []struct{ question, answer string }{
		{"5e0d01d884ee02090000000000000063010e00429252db8b152fe000010001610028090300020000", "023300001e0a142b01071900000001020206110194a30111d00f9f1f1aecbfd1630104000000000000000c80d4d4d4dc68000000000000004d00000000"},
		{"21b0ac0200000f001bab2e286f0014b9010001000162210e000003000000c00000000006000000000c0000b080038724d000c0febfa8230000000000", "d8045700001f100000000000000039005b004c2fb7152c8ac92f43c997a1040e93c0404016280725b0d4f9242800962b8142b00052028b9440000829c1acd00f0090ff5f0869610001013c110194a30111d00f9f1f1aecbfd16300000008"},
		{"400003001302030018000000010000000502000000", "0603000102"},
		{"40000400010109000000000020", "081500041f00000000000000070c021b02000000010000"},
		{"00000500010d000001080000004d0614040000071e000000000000000802314100000000120107190102080000004d0c0009", "0a1f00301f000000000000000002080000004d0102050302080000004d1e00017f"},
	} {
		question, err := DecodeQuestion(bytesOf(recorded.question))
		if err != nil || hex.EncodeToString(question.Encode()) != recorded.question || question.ID != exchanges()[i].question.ID {
			t.Fatalf("question %d is now %+v, %v", i, question, err)
		}
		answer, err := codec.Decode(question, bytesOf(recorded.answer))
		if err != nil || hex.EncodeToString(codec.Encode(question, answer)) != recorded.answer || answer.Cuts.Cut != exchanges()[i].answer.Cuts.Cut {
			t.Errorf("answer %d is now %+v, %v", i, answer, err)
		}
	}
	const hello = "0100000000000000000700000000000000090000000500000000000000000000"
	if got := (Hello{Log: 7, Damaged: true, Instance: 9, Link: 5}).Encode(); hex.EncodeToString(got) != hello {
		t.Errorf("a hello is now %x", got)
	}
}
