package apitest

import (
	"fmt"

	"crest/internal/hub/access"
	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/call"
	"crest/internal/model/geo"
	"crest/internal/model/plight"
)

// AtElm returns one phone's plea for a house in Elm Street. The houses stand 40 m apart.
func AtElm(seq uint64, house int) call.Call {
	place := fmt.Sprint(house, " Elm Street")
	return call.Call{
		Seq: seq, Key: seq, Received: lt.During(lt.Epoch), Reporter: fmt.Sprint("device-", seq), Kind: "rescue", Contact: fmt.Sprintf("504-555-%04d", seq),
		Text: fmt.Sprintf("We are trapped at %s, says phone %c", place, 'A'+rune(seq%26)), Plight: plight.Plight{Signs: plight.Trapped},
		Where: call.Where{At: geo.FromDegrees(29.31234, -89.91567).Move(40*int64(house), 0), PrecisionM: 20, Place: place, House: fmt.Sprintf("#%d building elm street", house)},
	}
}

// Hurry returns a later word of a call's sender.
func Hurry(seq uint64, earlier call.Call, text string) call.Call {
	return call.Call{Seq: seq, Key: seq, Received: earlier.Received.Add(1e9), Reporter: earlier.Reporter, Says: call.FollowUp, Text: text}
}

// Crew returns a new token of a crew's.
func (h *Hub) Crew(name string) string {
	h.t.Helper()
	token := fmt.Sprintf("crew-%x", name)
	must(h.t, h.Ledger.CreateToken(access.Holder{Name: name, Role: access.Crew}, access.Hash(token), access.Act{By: access.SettingsName, At: h.Now()}))
	return token
}
