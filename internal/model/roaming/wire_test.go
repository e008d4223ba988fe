package roaming

import (
	"reflect"
	"testing"
	"time"

	"crest/internal/model/report"
)

var first, second = report.OriginID{Producer: "p1", Boot: 7, Counter: 1}, report.OriginID{Producer: "p2", Boot: 9, Counter: 4}

func FuzzClaims(f *testing.F) {
	f.Add(EncodeClaims([]Claim{
		{Sender: 3, Version: Ref{second, Key{2}}, Corrects: Ref{Key: Key{1}}, Standing: report.Origin{ID: second, Latest: time.Unix(9, 0)}, More: true},
		{Sender: 3, Version: Ref{first, Key{1}}, ReplacedBy: second, Standing: report.Origin{ID: first}, StandingKey: Key{1}, Yielded: true},
		{Sender: 3, Version: Ref{Origin: first}, Standing: report.Origin{ID: second}, Displaced: true},
		{Sender: 3, Version: Ref{Origin: second}, Standing: report.Origin{ID: second}, Seeks: true},
	}))
	f.Fuzz(func(t *testing.T, data []byte) {
		claims, err := DecodeClaims(data)
		if err != nil {
			return
		}
		if again, err := DecodeClaims(EncodeClaims(claims)); err != nil || !reflect.DeepEqual(again, claims) {
			t.Fatalf("%v came back as %v: %v", claims, again, err)
		}
		b := NewBoard(1)
		b.Post("p1", claims, time.Unix(0, 0))
		if b.Expire(time.Unix(1<<40, 0)); len(b.senders)+len(b.searches) > 0 {
			t.Fatalf("%v never expire", claims)
		}
	})
}

func FuzzNews(f *testing.F) {
	f.Add(News{Cursor{5, 1, 2}, Cursor{5, 3, 2}, []Name{{Origin: first}, {Key: Key{1}}}, []Verdict{{first, first, second, true, true}}}.Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		news, err := DecodeNews(data)
		if err != nil {
			return
		}
		if again, err := DecodeNews(news.Encode()); err != nil || !reflect.DeepEqual(again, news) {
			t.Fatalf("%v came back as %v: %v", news, again, err)
		}
	})
}
