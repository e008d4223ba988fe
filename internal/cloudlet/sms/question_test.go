package sms

import (
	"net/url"
	"strconv"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"pgregory.net/rapid"

	"crest/internal/model/config"
	"crest/internal/model/report"
	"crest/internal/step/feature/featuretest"
)

// texts returns the reply to a message from one phone.
func (d *Desk) texts(id int, text string) string {
	return fromKannel(d, url.Values{"password": {secret}, "from": {"+15045550156"}, "id": {strconv.Itoa(id)}, "text": {text}}.Encode()).Body.String()
}

func TestAYesMakesACallOfTheTextThatWasAskedAbout(t *testing.T) {
	for _, yes := range []string{"YES", "Sí!", "yes we are", "Wi", "Có", "1"} {
		d, log := newDesk(t, config.Kannel)
		doubtful := featuretest.Doubtful()[0]
		if reply := d.texts(1, doubtful); !strings.Contains(reply, "Is a life in danger now?") {
			t.Fatalf("%q gets %q", doubtful, reply)
		}
		d.texts(2, "A tree is down at 45 Pine Road")
		// The cloudlet restarts, and the gateway sends the answer twice.
		d = New(config.SMS{Gateway: config.Kannel, Secret: secret}, log, builtIn, noAnswers)
		for range 2 {
			if reply := d.texts(3, yes); !strings.Contains(reply, "now a call for help") {
				t.Errorf("%q gets %q", yes, reply)
			}
		}
		saved, _ := log.Get(3)
		if got := saved.Report; log.Head() != 3 || !got.Danger || got.Corrects != 1 || got.Text != doubtful+"\n"+yes {
			t.Errorf("of %d reports, the third is %+v", log.Head(), got)
		}
	}
}

func TestWhatElseMayFollowTheQuestion(t *testing.T) {
	doubtful := featuretest.Doubtful()[0]
	for _, c := range []struct {
		texts            []string
		danger, noDanger bool
	}{
		{[]string{doubtful, "No."}, false, true},
		{[]string{doubtful, "no", "yes"}, true, false},
		{[]string{doubtful, "no power on Elm Street"}, false, false},
		{[]string{doubtful, "1 Oak Street"}, false, false},
		{[]string{"A tree is down on Elm Street", "no"}, false, false},
		// These answer a commander.
		{[]string{"We are trapped in the attic", doubtful, "no"}, false, false},
		{[]string{doubtful, "yes", "no"}, false, false},
	} {
		d, log := newDesk(t, config.Kannel)
		for i, text := range c.texts {
			d.texts(i, text)
			d.texts(i, text)
		}
		last, _ := log.Get(uint64(len(c.texts)))
		got, words := last.Report, c.texts[len(c.texts)-1]
		if log.Head() != last.Seq || got.Danger != c.danger || got.NoDanger != c.noDanger || !strings.Contains(got.Text+got.Remarks, words) {
			t.Errorf("%q end in %+v", c.texts, got)
		}
	}
}

func TestANoIsOnlyAboutTheTextThatWasLastAskedAbout(t *testing.T) {
	for name, c := range map[string]struct {
		between, before func(*Desk)
		corrects        uint64
	}{
		"the second came too soon to be asked about": {func(*Desk) {}, func(*Desk) {}, 1},
		"each was asked about":                       {forgetPauses, func(*Desk) {}, 2},
		"the cloudlet has restarted since":           {func(*Desk) {}, forgetPauses, 0},
	} {
		d, log := newDesk(t, config.Kannel)
		d.texts(1, featuretest.Doubtful()[0])
		c.between(d)
		d.texts(2, featuretest.Doubtful()[1])
		c.before(d)
		d.texts(3, "no")
		if no, _ := log.Get(3); no.Seq != 3 || no.Report.Corrects != c.corrects {
			t.Errorf("%s: it is saved as %+v", name, no.Report)
		}
	}
}

func TestAYesThatNamesAnotherPlaceIsACallByItself(t *testing.T) {
	const asked = "wir sitzen auf dem dach fest und das wasser steigt, 45 Elm Street"
	for yes, corrects := range map[string]uint64{"yes, my mom is at 9 Pine Road": 0, "Yes, at 45 Elm Street": 1} {
		d, log := newDesk(t, config.Kannel)
		d.texts(1, asked)
		d.texts(2, yes)
		d.texts(2, yes)
		if got, _ := log.Get(2); log.Head() != 2 || !got.Report.Danger || got.Report.Corrects != corrects {
			t.Errorf("of %d reports, the second is %+v", log.Head(), got.Report)
		}
	}
}

func forgetPauses(d *Desk) { d.pacer = newPacer() }

func TestTheReplyToAYesIsInTheSendersLanguage(t *testing.T) {
	d, _ := newDesk(t, config.Kannel)
	for text, want := range map[string]string{
		"the water is getting closer to the house": "en", "el agua se acerca cada vez más a la casa": "es", "l'eau se rapproche de la maison": "fr",
		"dlo a ap monte nan kay la": "ht", "nước đang dâng lên gần nhà": "vi", "wir sitzen auf dem dach fest und das wasser steigt": "",
	} {
		sort, about := d.replyTo(&turn{text: report.Report{Text: text + "\n1", Danger: true}})
		if got := d.languageOf(about); sort != calledReceipt || got != want {
			t.Errorf("%q is answered in %q", text, got)
		}
	}
}

func TestEachReplyFitsOneMessage(t *testing.T) {
	for language := range phrasebooks {
		for sort := range sortsOfReply {
			for _, drill := range []bool{false, true} {
				text := textOf(sort, language, drill)
				if len(text) > 160 || len(text) != utf8.RuneCountInString(text) || drill == (text == textOf(sort, language, false)) {
					t.Errorf("in a drill (%t), %d bytes: %s", drill, len(text), text)
				}
			}
		}
	}
}

// The machine answers each text within some time, in whatever way gets a reply.
func TestNoMachineIsTextedForEver(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p, now := newPacer(), time.Now()
		longestDelay := time.Duration(rapid.Int64Range(0, int64(7*24*time.Hour)).Draw(t, "longest delay"))
		for sent := 0; ; sent++ {
			now = now.Add(longestDelay - time.Duration(rapid.Int64Range(0, int64(longestDelay)/8).Draw(t, "sooner")))
			isAnswered := false
			for sort := range sortsOfReply {
				isAnswered = isAnswered || p.allows(message{id: strconv.Itoa(sent), from: "+15045550142"}, sort, now)
			}
			if !isAnswered {
				return
			} else if sent > 100 || longestDelay < firstPause/time.Duration(sortsOfReply) && sent >= int(sortsOfReply) {
				t.Fatalf("%d texts have gone", sent+1)
			}
		}
	})
}

func TestAMachineThatSendsBlanksByTurnsIsSoonLeftAlone(t *testing.T) {
	d, _ := newDesk(t, config.Kannel)
	for id := 0; d.texts(id, []string{"Your ticket is open", ""}[id%2]) != ""; id++ {
		if id == int(sortsOfReply) {
			t.Fatal("it goes on")
		}
	}
}
