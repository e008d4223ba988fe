package feature_test

import (
	"testing"

	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/step/feature"
)

func TestANeedOfHelpIsAPleaUnlessItSaysWhatFor(t *testing.T) {
	e := feature.NewExtractor(rules.Default())
	for want, texts := range map[bool][]string{
		true: {
			"I need help", "We need help", "Need help at 12 Elm St", "necesito ayuda", "Necesitamos ayuda en Calle Sol 4", "help needed", "we really need some help here",
			"My mom needs help", "J'ai besoin d'aide", "Mwen bezwen èd", "I NEED HELP PLEASE", "We need assistance at 4 Oak Road", "Hello, we need your help",
		},
		false: {
			"Do you need help?", "We don't need help", "We no longer need help", "I need help with my insurance form", "Need help finding a shelter",
			"If you need help call 211", "Ya no necesito ayuda", "We are at 911 Elm Street and the road is closed",
		},
	} {
		for _, text := range texts {
			if f := e.Extract(&report.Report{Text: text}, nil); f.Danger != want {
				t.Errorf("%q: danger is %v", text, f.Danger)
			}
		}
	}
}

func TestAForeignTextIsNoticedDespiteCapitalsAndFalseFriends(t *testing.T) {
	e := feature.NewExtractor(rules.Default())
	for want, texts := range map[bool][]string{
		true: {
			"Mein Vater atmet nicht", "Gas im Haus, meine Frau ist bewusstlos", "Oma ist gestürzt", "Min far andas inte",
			"Wir brauchen Hilfe", "Kann uns jemand helfen?", "Hilfe",
		},
		false: {"The power is out", "Tchoupitoulas Street is flooded", "Thibodaux Lafourche", "12 Elm Street", "se fue la luz", "Nou bezwen dlo"},
	} {
		for _, text := range texts {
			if got := e.MayBeForeign(text) || want && e.Extract(&report.Report{Text: text}, nil).Unread; got != want {
				t.Errorf("%q: foreign is %v", text, got)
			}
		}
	}
}

func TestAForeignPleaInWordsThatEnglishHasTooIsNoticed(t *testing.T) {
	e := feature.NewExtractor(rules.Default())
	for _, plea := range []string{
		"Mein Kind ist im Wasser", "Mein Mann hat Fieber", "Mama ist unter dem Auto", "Das Baby ist im Keller", "Wir sind in der Garage", "Mijn kind is in het water",
		"De baby ligt in het water", "Mijn man is onder de auto", "Min man är under bilen", "Min far er i fare", "Mia madre non respira", "Il bambino non si muove", "Meu pai caiu na água",
		"Minha casa está em chamas", "Mama nu mai respira", "Nasa bubong kami", "Anak saya di dalam air", "Moja mama je pod autom", "Mama jest pod gruzami", "A baba nem kap levegőt",
	} {
		if f := e.Extract(&report.Report{Text: plea}, nil); !f.Danger && !f.Unread && !e.MayBeForeign(plea) {
			t.Errorf("%q is neither a call nor unread", plea)
		}
	}
}

func TestACryBesideAPerilOrInARunOnTextIsAPlea(t *testing.T) {
	e := feature.NewExtractor(rules.Default())
	for _, text := range []string{
		"Send help", "Help! The kitchen is on fire", "Our street is flooded, please help us", "Ayuda, mi casa se quema", "police not answering need help at 4 Oak Road",
		"if anybody sees this we need help", "Need help building 9", "I need help to get downstairs", "Necesito ayuda para salir",
		"We are at 1775 block of Cotton Avenue and flooded. send help", "we are at st. joseph lane & galvez & fire. send help",
		"We are at Poydras Trailer Park & going up in flames. 911 not answering",
	} {
		if !e.Extract(&report.Report{Text: text}, nil).Danger {
			t.Errorf("%q is no plea", text)
		}
	}
}

func TestALoneNameIsNoCallAndALoneCryIs(t *testing.T) {
	reader := feature.NewExtractor(rules.Default())
	for _, name := range []string{"Ana", "Luis", "Maria", "María", "Linda"} {
		if reader.Extract(&report.Report{Text: name}, nil).Danger {
			t.Errorf("%q is a call", name)
		}
	}
	for _, cry := range []string{"Sugar", "Socorro", "Anmwe", "Tulong", "Ana is trapped"} {
		if !reader.Extract(&report.Report{Text: cry}, nil).Danger {
			t.Errorf("%q is no call", cry)
		}
	}
}
