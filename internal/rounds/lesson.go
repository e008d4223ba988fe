package rounds

import (
	"slices"

	"crest/internal/model/ranking"
	"crest/internal/step"
)

// Two of the regular job's questions follow from what it has learnt, so they would change if it began again without
// some cloudlet: Learn's denser sample, and Rank's second count. Neither is asked twice. Learn does without that
// cloudlet's denser sample, and Rank keeps its lesson. journal/teachers.md has the figures.

// lesson is a step.Lesson, with the attempt that learnt it.
type lesson struct {
	*step.Lesson
	of *attempt
}

func (a *attempt) noteLesson(l *step.Lesson) error {
	a.job.lesson = &lesson{l, a}
	return nil
}

// lessonFor returns what an attempt of a job goes on from, or nil if it must learn for itself.
func (j *job) lessonFor(in step.Input, peers []*peer) *lesson {
	l := j.lesson
	if l == nil || l.of.in.State != in.State || l.of.in.Rules != in.Rules || j.countsOnly || !l.isSound() {
		return nil
	}
	if allTaught := len(without(l.of.peers, peers)) == len(l.of.peers)-len(peers); !allTaught || 2*len(peers) < len(l.of.peers) {
		return nil
	}
	return l
}

// isSound reports whether what each teacher said still holds.
func (l *lesson) isSound() bool { return len(l.of.voided()) == 0 }

// takesBack reports whether a cloudlet could join a job's recount without changing its scheme.
func (j *job) takesBack(p *peer) bool {
	if j.lesson == nil {
		return false
	}
	_, taught := slices.BinarySearchFunc(j.lesson.of.peers, p, byID)
	return taught
}

// counts reports whether a question is under the scheme of the lesson, which may be nil.
func (l *lesson) counts(q *question) bool {
	return l != nil && q.under != nil && q.under.Digest == l.Scheme.Digest
}

// teaching returns the record of a lesson.
func (c *Coordinator) teaching(l *lesson) *ranking.Teaching {
	t := &ranking.Teaching{Lesson: l.Number, Absent: l.of.in.Absent}
	for i := range l.of.peers {
		t.Producers = append(t.Producers, l.of.producer(i))
	}
	return t
}

// outlastsLink reports whether Learn keeps what a producer said on an earlier link. It does once it has sent its draft
// of the catalog, which a large fleet takes a minute to get, and in which some cloudlet always calls again.
func (a *attempt) outlastsLink(i int) bool { return a.optional && a.known[i].relinked }

// excuses reports whether the attempt goes on with the cloudlets that have just dropped out, but without the sample that they owe.
func (a *attempt) excuses() bool {
	refuses := func(p *peer) bool { return p.refusal(a.in.Epoch) != "" }
	if !a.optional || len(a.dropped) == 0 || slices.ContainsFunc(a.dropped, refuses) {
		return false
	}
	a.excused, a.dropped = append(a.excused, a.dropped...), nil
	return true
}
