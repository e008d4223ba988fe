package train

import (
	"fmt"
	"slices"
	"strings"

	"crest/internal/model/plight"
	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/step/feature"
	"crest/internal/step/sense"
)

// Share counts how many of some messages had an outcome.
type Share struct{ Of, Had int }

func (s *Share) add(had bool) {
	if s.Of++; had {
		s.Had++
	}
}

// Value returns the share, or 0 of nothing.
func (s Share) Value() float64 { return float64(s.Had) / float64(max(s.Of, 1)) }

// String gives the share and its base.
func (s Share) String() string { return fmt.Sprintf("%.3f of %d", s.Value(), s.Of) }

// Scores says how well a reader did on labelled messages.
type Scores struct {
	// Counted is of the troubles. RightKind is of those with a labelled kind: they
	// count, and have one of their kinds. RightMain has it as the main kind.
	Counted, RightKind, RightMain Share
	// FalseEvents is of the other messages: they count, with a kind. FalseCounts may have none.
	FalseEvents, FalseCounts Share
	// Disputes is of the denials and all-clears. FalseDisputes is of the rest.
	Disputes, FalseDisputes       Share
	DangerRecall, DangerPrecision Share
	// Dying is of the dangers that are labelled as a matter of minutes, and FalseDying of those that can wait.
	Dying, FalseDying Share
	// Unread is of all messages.
	Unread Share
	// Misses describes each message that was misread.
	Misses []string
}

func (s *Scores) String() string {
	return fmt.Sprintf("troubles: counted %v, a right kind %v, as the main kind %v\nothers: counted %v, with a kind %v\n"+
		"disputes: found %v, wrongly %v\ndanger: recall %v, precision %v\ndying: found %v, wrongly %v\nunread: %v",
		s.Counted, s.RightKind, s.RightMain, s.FalseCounts, s.FalseEvents, s.Disputes, s.FalseDisputes, s.DangerRecall, s.DangerPrecision, s.Dying, s.FalseDying, s.Unread)
}

// Judge reads with a model under the built-in rules. With no model the lexicon reads alone.
type Judge struct {
	rules  *rules.Rules
	reader *feature.Extractor
}

// NewJudge prepares to score model, which may be nil.
func NewJudge(model *sense.Model) *Judge {
	r := rules.Default()
	return &Judge{r, feature.NewExtractorWith(r, model)}
}

// read returns the features of a text, and its kinds with the main one first.
func (j *Judge) read(text string, tags []string) (f feature.Features, kinds []string) {
	f = j.reader.Extract(&report.Report{Text: strings.ReplaceAll(text, "~", "Dunlow"), Tags: tags}, nil)
	return f, f.KindNames(&j.rules.Lexicon)
}

// Score reads each message and compares it with its label.
func (j *Judge) Score(messages []Message) *Scores {
	s := new(Scores)
	for _, m := range messages {
		f, kinds := j.read(m.Text, m.Tags)
		counts, disputes := f.Stance == feature.Happening, f.Stance == feature.Disputing
		right := counts == (m.Stance == Trouble) && disputes == (m.Stance == Dispute)
		if m.Stance == Trouble {
			s.Counted.add(counts)
		} else {
			s.FalseCounts.add(counts)
			s.FalseEvents.add(counts && f.Kind != 0)
		}
		if m.Stance == Trouble && m.Kinds != 0 {
			right = right && sense.SetOf(kinds...)&m.Kinds != 0
			s.RightKind.add(right)
			s.RightMain.add(right && sense.SetOf(kinds[0])&(m.Kinds|m.Maybe) != 0)
		}
		if m.Stance == Dispute {
			s.Disputes.add(disputes)
		} else {
			s.FalseDisputes.add(disputes)
		}
		if m.Danger {
			s.DangerRecall.add(f.Danger)
		}
		if f.Danger && (m.Danger || !m.MaybeDanger) {
			s.DangerPrecision.add(m.Danger)
		}
		if dying := f.Plight.Signs&plight.Dying != 0; m.Dying {
			s.Dying.add(dying)
		} else if m.Steady {
			s.FalseDying.add(dying)
		}
		if s.Unread.add(f.Unread); !right || f.Danger != m.Danger && !m.MaybeDanger {
			if language, english := j.reader.Gloss(m.Text); language != "" {
				m.Text += fmt.Sprintf(" [%s: %s]", language, english)
			}
			s.Misses = append(s.Misses, fmt.Sprintf("%s, danger %t, read as %v %v, danger %t: %s", m.Stance, m.Danger, f.Stance, kinds, f.Danger, m.Text))
		}
	}
	return s
}

// TalkScores says how well a reader tells which troubles are over.
type TalkScores struct {
	// Heard is of the all-clears, and Ended of the troubles that stand.
	Heard, Ended Share
	Misses       []string
}

func (s *TalkScores) String() string {
	return fmt.Sprintf("all-clears heard %v, standing troubles ended %v", s.Heard, s.Ended)
}

// ScoreTalks reads each reply after its talk's first report. It leaves out a report that is no vote.
func (j *Judge) ScoreTalks(talks []Talk) *TalkScores {
	s := new(TalkScores)
	for _, talk := range talks {
		first, kinds := j.read(talk.Reports[0], nil)
		if first.Stance != feature.Happening {
			continue
		}
		for _, reply := range talk.Replies {
			later, _ := j.read(reply.Text, nil)
			share, ends := &s.Ended, later.Ends(first.Trouble())
			if reply.Says.ends() {
				share = &s.Heard
			}
			if share.add(ends); ends != reply.Says.ends() {
				s.Misses = append(s.Misses, fmt.Sprintf("ends %t: %s %v | %s [%v]", ends, talk.Reports[0], kinds, reply.Text, later.Stance))
			}
		}
	}
	return s
}

// ScoreMunro returns the precision and recall of kinds on one split of the
// disaster response messages in dir, over ten labels.
func (j *Judge) ScoreMunro(dir, split, column string) (precision, recall Share, err error) {
	texts, labels, err := Munro(dir, split, column)
	for i, text := range texts {
		_, names := j.read(text, nil)
		for _, kinds := range munroKinds {
			set := sense.SetOf(kinds...)
			found, labelled := sense.SetOf(names...)&set != 0, slices.Contains(labels[i], set)
			if found {
				precision.add(labelled)
			}
			if labelled {
				recall.add(found)
			}
		}
	}
	return precision, recall, err
}

// F1 is the harmonic mean of a precision and a recall.
func F1(precision, recall Share) float64 {
	return 2 * float64(precision.Had) / float64(max(precision.Of+recall.Of, 1))
}
